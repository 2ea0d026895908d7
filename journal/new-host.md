# A new host in 50 ms

**Problem.** `new-host` (40,000 instruments, 10M/s) took 59 ms (58-60) from the launch of an empty host's processes to live, and 110 ms
on a busy machine. The snapshot was the suspect. Timestamps in the receiver showed that most of the time precedes the first request:

| Step | Time, three starts on a busy machine | Bound |
|---|---|---|
| Creating the 88 MB segment, already on four threads | 12-21 ms; 133 ms in a fourth start | Allocating and zeroing pages |
| Zeroing the reorder window and the snapshot buffer, 39 MB | 8-13 ms; 57 ms | The same |
| First datagram, cookie, request | 1-2 ms | Two round trips |
| The server copies its table | 2-7 ms | 5 MB from memory |
| Transfer | 7-10 ms | 4.5 MB at the host's budget of 600 MB/s: 7.5 ms |
| Install, and writing the updates that arrived meanwhile | 4-7 ms | |

The outliers are the hypervisor's: it takes free pages away from the guest, and their first use costs about 0.6 ms a megabyte.

| Change | Launch to live, p50, on a quiet 32-vCPU machine |
|---|---|
| None | 64 ms (54-69); 59 ms (58-60) in a second series |
| Four threads allocate the segment, the window and the buffer | 60 ms (52-67), first series |
| The window and the buffer are not zeroed, and a background thread allocates them | 40 ms (38-42), second series |

The last row also includes a faster first snapshot in the reader, which was not measured apart. The threads alone gained less than
expected, and less than the range between runs. They stay because the segment of a large table is several times this size.

Not taken: allocating the ring lazily, because a full filesystem would then kill the writer with SIGBUS instead of failing at
start-up; and leaving the window unallocated, because its page faults would fall into the first loss and memory would grow with lag.

## 1.5M instruments

Profiles of the new host of `large-table-recovery`, in intervals of 80 ms, on an idle machine of 32 vCPUs. Its two runs recovered in 1,432 and 960 ms.

| Until | Run 1 | Run 2 |
|---|---|---|
| The snapshot's chunks are decoded | 240 ms | 240 ms |
| The table is installed | 480 ms | 400 ms |
| The reader of all instruments has its snapshot | 1,200 ms | 720 ms |
| It is live | 1,432 ms | 960 ms, after a second snapshot |

In run 1 the reader spent 480 ms in zeroing new pages, after it had been idle for 320 ms, and then took its snapshot again. On a busy machine the receiver did the same for over 1 s: the page faults of its private table
slowed the install, during which it held 480 MB of live updates a second in memory that was new too.

With `max_instruments` above the default, the reader now touches its snapshot's rows when it attaches, and other threads touch the receiver's private table. **No gain has been shown.** A form of the scenario
for 8 CPUs, on a machine with a load of over 100, took 1.46, 2.49 and 2.58 s before and 1.60, 2.59 and 2.62 s after, in alternating runs. Earlier it had taken 2.6 to 2.8 s in three runs before, and 1.1 s in two after.
