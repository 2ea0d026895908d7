# Operating a cluster

All figures are from a busy development machine (32 cores, load average 32), with two publishers and a receiver on
loopback, 40,000 instruments, 2M updates/s and `max_age` 5 ms. Only the chosen options were built; the others lost on
reasoning.

## Adding a host

At 7e4c913 a new host needed a restart of both publishers, so 1,200 readers got a gap, and SIGHUP killed a daemon. Every
per-host array is indexed by the host's position in the file.

| Option | Result |
|---|---|
| Allow a subnet instead of a list | Loses the source check, and the host names in the budgets and metrics |
| Size every array for 1,024 hosts | The scheduler's and the relay's loops would scan 1,024 entries for 60 hosts |
| One table of atomics, shared by the threads | Touches every state machine |
| Each polling thread owns a host list, in which indexes never change | Chosen |

Only the sender, a relay and a recovery server exchange datagrams with plain hosts, so the publishing thread takes no part.
The recovery server is replaced whole, because hosts request again whatever it forgets. Its tables are allocated on another
thread. Over six reloads in 2.4 s, a remote Python reader became stale 5 and 9 times, against 4 and 11 times without
reloads, and the epoch did not change. That shows no effect above this machine's noise; it does not resolve one below 5 ms.

## Restart under systemd

systemd's timers have a default accuracy of 250 ms, which applies to `RestartSec`: half of the 500 ms in which a crashed
publisher's readers must be live. `RestartSec=0` uses the same timer. The units now run the supervisor of `furlong up`,
which restarts on SIGCHLD. From SIGKILL of the active publisher to a live reader on its host, 12 crashes with a
`takeover_timeout` of 50 ms took 55 to 192 ms, with a median of 61 ms. This ran the units' command line without systemd
itself, which is no longer on that path.

## Deleted statistics files

logind's `RemoveIPC` deletes a user's files in `/dev/shm` at logout. A daemon's monitor thread can create its file again,
and maps it at the same address. A reader has no thread, and makes no system call while its ring advances.

| Option | Result |
|---|---|
| A periodic `fstat` in `poll` | A system call, and at times a file's creation, in a strategy's loop |
| A pool of files that the writer owns | Each reader could truncate the others' files, which raises SIGBUS in them |
| The exporter keeps the files open | Does not help `furlong top`, which is a new process |
| The writer keeps them open, and publishes a copy of a deleted one | Chosen |

A file that is deleted in its reader's first second is not yet open. That reader reappears when it is next stale. The
destructor now removes a file only if its lock is free, which also covers a forked child's exit.

## The close

A calendar in the configuration is wrong on a half day, and a new feed message needs a change in each sender. The trading
status is already in the table, so the exporter derives the close from it, and reads the table only after 500 ms of silence.
Silencing a stream when any host reports the close would let one cut-off host hide the next day's alerts. Requiring all hosts
would page at each close, because hosts are scraped at different times. So each host silences only itself, until another has
had the open for 30 s. A feed that does not start in the morning looks like a longer night: no program can tell without a calendar.

## A recovery server grew at each reload

A reload with other hosts builds a new server and frees the old one. Anonymous memory in MB, with the default `max_instruments`:

| Reloads | 0 | 1 | 4 | 10 | 20 | 40 | 80 |
|---|---|---|---|---|---|---|---|
| Before | 47 | 49 | 63 | 75 | 91 | 93 | 94 |
| With a fixed `M_MMAP_THRESHOLD` | 47 | 47 | 48 | 48 | 48 | 48 | 48 |

Nothing leaked. glibc raises its threshold for `mmap` to the size of each mapped block that is freed, so later tables came from an arena, which kept the space of both servers.
Mapping the tables directly would leave the symbol directories and host queues in the arena. The server is never linked into a user's program, so it may set the process-wide threshold.
