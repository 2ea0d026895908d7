# Planned handover, and how fast a writer comes back

## Problem

An upgrade has to stop the active publisher. As a crash, that makes every reader stale for `takeover_timeout` (50 ms) and
more. After any exit, the readers on the publisher's own host also wait for a new writer. The aim was a handover well
below a crash, and a new writer within a few milliseconds.

## Measurement

`bench/handover` has two publishers and a receiver under `furlong up`, on loopback, with default sizes and 2M updates/s
over 40,000 instruments. A spinning reader on each host measures the time from its last live poll in the old epoch to its
first in the new one, and the run fails if a reader sees a feed gap. Each cell is the median, and in brackets the
maximum, of 7 events in milliseconds. The 32-vCPU machine was busy (load 20 to 50), so steps under about 20 ms in the
crash rows are within the noise.

| Step | Event | New publisher's host | Old publisher's host | Other host |
|---|---|---|---|---|
| First version | SIGKILL | 52 (53) | 112 (161) | 101 (126) |
| | SIGTERM | 1.5 (1.7) | 2,010 (2,080) | 23 (26) |
| | `furlong handover` | 1.5 (14) | 8.8 (13) | 11 (24) |
| 1. The metrics server is not stopped | SIGKILL | 51 (51) | 82 (106) | 79 (94) |
| | SIGTERM | 1.6 (1.8) | 95 (108) | 21 (22) |
| 2. The old publisher's recovery server is asked last; private buffers in huge pages | SIGKILL | 51 (52) | 76 (110) | 65 (72) |
| | SIGTERM | 1.6 (2.7) | 70 (114) | 7.4 (16) |
| | `furlong handover` | 1.4 (1.7) | 7.9 (10) | 9.0 (11) |
| 3. The tmpfs mounted with `huge=within_size` | SIGKILL | 51 (51) | 60 (258) | 59 (64) |
| | SIGTERM | 1.4 (2.0) | 31 (53) | 7.6 (12) |
| | `furlong handover` | 1.2 (1.3) | 7.2 (19) | 7.3 (12) |

## What each step found

1. **Two seconds were a destructor.** The HTTP server of prometheus-cpp notices a stop request only when its 2 s poll
   expires, and a supervisor restarts a daemon only after its exit. No functional test minded. The server now lives until
   the process exits. This step does not touch the crash path, so the change in its SIGKILL row shows the noise.
2. **Receivers asked the one server that could not answer.** They spare the active publisher's host, and with two
   publishers the only other server is beside the dead one. It answered "pending" until its host had a writer again.
   Asking it last took the other host from 21 to 7 ms after SIGTERM. The huge private buffers came in the same commit, but
   act on a different column: the old publisher's host, 95 to 70 ms.
3. **A restart is page tables, not `exec`.** The guess was that process creation and dynamic linking would dominate, and
   that the supervisor should fork without `exec`. The supervisor has started the new process 0.6 ms after it reaps the
   old one. In a system call trace of the first version, unmapping the 160 MB segment took 15 ms, mapping it again
   23 ms, and zeroing 44 MB of private buffers 27 ms. Huge pages for the segment took the restart from 70 to 31 ms,
   which is why `furlong doctor` checks the mount.

The aim of a few milliseconds is missed: a writer needs 16 to 45 ms from its start to its first poll. After a crash most
of that overlaps the takeover timeout. A spare process that has already mapped the segment and waits for the lock would
hide the rest. It was not built: it doubles the private memory and the processes of every host, and systemd has no
counterpart, so the two supervisors would behave differently.

## Decisions

- **One supervision protocol.** `furlong up` implements the receiving side of sd_notify(3), so its tests exercise the code
  that runs under systemd. The sending side is one `sendto`, which did not justify libsystemd and its dependencies. It
  blocks, on the monitor thread, because a Unix datagram queue may hold only 10 messages and 60 hosts start together.
- **The watchdog costs the main loop one store.** The loop sets a flag, and the monitor thread sends a keepalive only if
  it finds it set. A stopped process and a hung loop both go silent, and the loop makes no system call for it.
- **A handover request goes through a named pipe.** SIGUSR1 to the process id in the statistics file was the first
  idea. It would kill a linked feed handler, and from another PID namespace it would hit an unrelated process. A pipe
  without a reader is a clear error instead.
- **SIGTERM hands over and SIGINT does not.** `systemctl restart` is then a planned handover with no further setup, and
  `furlong up` stops a whole cluster without publishers handing over to each other.
- **Metrics come from the statistics files**, not from the daemon's memory. One exporter then serves daemons, readers and
  linked feed handlers. A scrape took 3.5 ms with 20 readers and 22 ms with 200, on threads that are not pinned.
