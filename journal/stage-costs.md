# Each stage beside its limit, without AVX-512

`full-scale`, the drain rates and the comparison with Aeron all missed their targets, and still do. Figures are from an idle Zen 3 guest with 32 vCPUs, unless they name the Xeon (Emerald Rapids), which was also compiling.

## Each change

| Change | Measure | Before | After |
|---|---|---|---|
| The decoder looks up each field's constants and each row's size, multiplies 32-bit halves, and skips the extended rows' work in groups without one | `codec_bench` on the Xeon, ns an update: AVX2 | 11.1 to 11.5 | 5.6 to 5.9 |
| | AVX-512 | 7.2 | 5.2 to 5.4 |
| | Portable | 23.6 | 11.1 to 11.4 |
| | `full-scale`, thousandths of a core for each host | 34 | 23 to 24 |
| The index scan loads bytes instead of gathering, and checks eight parities at a time | The same | 49 | 33 to 34 |
| | A part of it on the Xeon | 48 | 48 to 50 |
| Readers validate four slots at a time with AVX2 | `update_cost zipf`, ns an update | 11.4 to 12.7 | 10.9 to 11.9 |
| A repeated definition no longer ends a run of slots | `writer_cost refresh` on the Xeon, ns an update | 14.3 to 16.0 | 13.9 to 15.1 |
| `vzeroupper` after Debian's xxHash | `envelope_bench` on the Xeon, ns to seal 1,472 bytes with a key | 448 | 278 |
| | To verify them without a key | 210 | 40 |
| A receiver validates only extended rows, a standby checks quotes and trades inline, and the scrubber prefetches | Not timed alone | | |

The gain of [the daemons' priority](writer-priority.md) is separate.

## `full-scale`

`bench/scale/cpu-by-function full-scale` gives the CPU time by function. This is one run with the first two changes and the priority, at 2.96M updates/s. A limit is the stage's time with warm caches, mostly on the Xeon.

| Stage | Thousandths of a core for each host | ns an update | Limit, ns |
|---|---|---|---|
| Receiver: table | 54 | 18 | 9 |
| Ring and index | 38 | 13 | 4.5, its stores |
| Decoding and validation | 29 | 10 | 5.7 |
| Kernel | 24 | 8 | |
| GMAC | 12 | 4 | 1.5 |
| The whole receiver | 178 | 60 | |
| 19 filtered readers: the scan | 34 | 0.6 a key | 0.55 a key, from memory |
| All of their time | About 150 | | |
| The reader of every instrument, which skips a part of the stream | 73 | | |
| The sum | About 400 | | |
| What the cores that do not spin provide | 417; 217 on 20 cores | | |

- **Nothing is idle,** so the sum is the supply, and the demand is higher. Earlier runs passed only with a quarter idle, which is 90 less.
- **The table and the ring probably wait for memory.** Sixty hosts have 900 MB of tables. Fewer instructions in the ring's loop changed nothing (26.3 both times), and half of the table's samples on the Xeon are on its prefetches.
- **On 20 cores the receivers alone take 149 of the 217.** One run had 2,177 violations and 2,572 blind reader-seconds, against about 17,000 before.

What could still reach it on 32 cores: no private table on receivers (about 25, but damage then needs a snapshot), and 16-bit index keys (about 10). Neither was built.

## Draining a backlog

Three alternating runs, in M updates/s. The second run of dfd5020 had a busy hypervisor, and that commit also has the racing writers and books.

| Daemon | bfa04fb | dfd5020 | Target |
|---|---|---|---|
| Publisher | 18.5, 18.5, 19.1 | 20.5, 15.8, 20.8 | 40 |
| Receiver | 22.5, 22.3, 23.0 | 26.8, 23.1, 25.8 | 60 |
| Standby | 16.7, 17.4, 17.2 | 19.3, 17.4, 19.9 | |

`bench/drain/profile` on the Xeon, ns an update:

| Stage | Publisher | Receiver | Limit |
|---|---|---|---|
| Kernel, both lines or paths | 20.5 | 10.5 | |
| GMAC | 4.0 | 2.5 | 1.5 for each copy |
| Decoding | 7.3 | 7.7 | 5.2 |
| Ring | 7.7 | 7.9 | 4.5 |
| Table | 13.8 | 15.9 | 9 |
| Total, with the rest | 59.9 | 48.4 | |
| The target allows | 25 | 16.7 | |

The limits alone add up to 20 ns with no system call. So the receiver's target is out of reach for one thread, and the publisher's leaves 5 ns for a kernel that takes 15 to 20.

## Readers do not slow the writer

Twenty readers took an unpaced writer from 57 to 34M/s, and shared cache lines were suspected. Two sets of two runs of `furlong_fan_out --rate 0`:

| Beside the writer | M updates/s |
|---|---|
| Nothing | 44 to 54 |
| 4 readers | 46 to 53 |
| 20 readers | 36 to 40 |
| 20 readers that stay 300 µs behind | 32 to 51 |
| 20 shell loops that share no memory with it, and no reader | 31 to 33 |

Unrelated loops cost as much as readers. The guest's vCPUs are hardware threads, so with 22 of 32 busy, the writer's usually shares a core. Runs fall near 32 or near 50, as that would predict.
Twice Aeron's 51M/s leaves 10 ns an update, and the writer takes 18 with a core to itself.

The p99 ratio of 1.12 in `slow-readers` is probably no effect of readers either. In five runs it was 1.12, 0.93, 0.95, 1.00 and 1.11, and in the two high ones healthy intervals differed by 1.35 and 1.20.

## What failed

| Tried | Result |
|---|---|
| Writing four slots at a time with AVX2 (the commit "Try groups of four slots in AVX2") | No change on Zen 3, and 0.8 ns slower on the Xeon |
| An AVX-512 gather for the scan on the Xeon | 0.56 ns a key against 0.63, and 45 thousandths of a core against 48. Not worth a third implementation |
| Masked broadcasts and extracting stores in the AVX-512 decoder | 0.6 ns, for inline assembly. Not taken |
| `prefetcht1` for the table's rows; prefetching the second line only for other kinds than quotes | Within the noise |
| Prefetches in a lambda that does nothing else | GCC 12 removed the calls, and the reader took 19 ns instead of 14 |
