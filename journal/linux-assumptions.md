# The code's assumptions about Linux and about its surroundings

**Problem.** The simulation replaces the kernel, the configuration file and the program that links the library, so it
cannot find a wrong belief about any of them. We read src/ for such beliefs, checked each against the kernel's source or
manual, and wrote a test for each doubtful one before changing anything. The test kernel is Linux 7.3.
[udp-sockets.md](udp-sockets.md) has the limits of `UDP_SEGMENT` and `UDP_GRO`, partial sends, `ENOBUFS` and the multicast
options. We read the code against that table again and found no mismatch.

## Kernel

| Assumption | Source | Verdict |
|---|---|---|
| `EAGAIN` means that the link is busy, and ends within microseconds | `__neigh_event_send` in net/core/neighbour.c queues up to `unres_qlen_bytes` (212,992) for each unresolved neighbour, still charged to the socket | **Wrong.** After 256 small datagrams to dead hosts, a socket with the default buffer could send to nobody. See below |
| An ICMP error from one host does not fail a call that concerns another | `udp_err` sets `sk_err` only with `IP_RECVERR` or on a connected socket | Right. Now tested |
| The interface's MTU is the only one known at start-up | Experiment: `ip route add ... mtu 1200` | **Wrong.** The daemon started. It now reads `IP_MTU` for both groups and every host, refuses an MTU that reaches nobody, and logs one that misses some hosts. The first version missed the group's route: with a bound source and no `IP_MULTICAST_IF`, the kernel skips the routing table |
| A group membership lasts as long as its socket | Experiment: delete a veth interface and create it again | **Wrong.** Multicast stopped for good, and the host followed the stream only through status messages and repairs. A daemon now exits when its interface's index changes. It polls `if_nametoindex`, since a netlink dump can wait for the RTNL lock on the thread that feeds the watchdog |
| The writer lock ends with its process | flock(2): the lock belongs to the open file description, which `fork` shares | **Wrong.** `O_CLOEXEC` covers only `exec`. A forked child of a killed feed handler kept the lock and a live-looking statistics file, so no successor could start. A POSIX record lock would not have freed the UDP ports. A `pthread_atfork` handler now replaces all of these descriptors in the child. The statistics file is mapped through a second descriptor, because a mapping holds the description too |
| A reader can hold nothing that the writer needs, also across `fork` and `exec` | It has a read-only mapping and its own statistics file; the lock file has mode 0600 | Right. Tested with a writer, a member of `segment_group` and an outsider as three unprivileged users |
| Retrying `posix_fallocate` after `EINTR` makes progress | `shmem_fallocate` undoes the whole allocation; until a change proposed in March 2024 it did so for any pending signal | **Wrong** on those kernels, under a timer that is shorter than the allocation. Signals are now blocked for the call. The test imitates that behaviour with a linker wrapper |
| The library's threads do not affect the program's signals | Experiment: block SIGTERM after constructing a `Publisher`, then `sigwaitinfo` | **Wrong.** The signal went to an internal thread and ended the process. They now start with signals blocked |
| The sender thread has a core of its own | A thread inherits its creator's affinity | **Wrong** for a feed handler that pins itself first. The library cannot know which CPU is free, so it warns and names `sender_cpu` |
| Writing a log line returns | Experiment: standard error is a full pipe, then a closed one | **Wrong.** The feed source logs its first invalid datagram on the publishing thread, and the daemon's monitor logs on the thread that feeds the watchdog. A closed pipe ended the daemon with SIGPIPE. Daemons now log through spdlog's asynchronous logger, which drops the oldest lines |
| `fsync` and `rename` make an output file durable | fsync(2): the directory entry needs an `fsync` of the directory | **Wrong.** Added, for converted files and recordings |
| A recording that a power loss left with a tail of zeros is cut between entries | Sectors are 512 bytes and entries 24 to 128 | **Wrong.** A cut inside a snapshot made the whole file unplayable, and one inside an update would replay zeros as a price. An entry that reaches into the zero sectors is now incomplete |
| No decision depends on the wall clock but the floor of an epoch and a session's id | Experiment: daemons, feed and reader under libfaketime, with steps of +1, -3 and -1 hours | Right: no takeover, no lower epoch, a dead feed goes blind, and a feed that restarts with a lower session id is adopted |
| `/proc/self/timens_offsets` describes this process's clock | `proc_timens_show_offsets` shows the namespace for its children | Right, except between `unshare(CLONE_NEWTIME)` and the next `fork` or `exec`. Left as it is |
| Furlong works without its sysctls | Scenario `default-socket-buffers` | Right. At 0.5M/s, at 2M/s and with 10M/s bursts, one run each: 14,000 to 17,000 socket overflows, no violation, no blind reader, failover in 58 to 60 ms with no feed update lost |

### Dead hosts and the send buffer

With the shipped 16 MiB it takes about 150 dead hosts to fill the buffer. But a receiver's control socket keeps the
kernel's default, and without the sysctls two dead hosts fill a sender's or a server's.

| Option | Verdict |
|---|---|
| Larger buffers | Not available to an unprivileged process |
| A socket for each destination | Every message must leave from its role's port. `SO_REUSEPORT` would then spread the incoming datagrams over all of them |
| `IP_RECVERR` | The error comes after the 3 s during which the buffer was full |
| Skip a destination at `EAGAIN` | The buffer is full for every destination |
| Stop queueing to unresolved neighbours once a quarter of the buffer is used | Chosen |

`SendQueueGuard` adds up an upper bound of the queued bytes, and asks `SIOCOUTQ` only when that bound reaches the limit:
once for every 2.7 MB with the shipped buffer. Only a queue that really is that long costs a `SIOCGARP`. Multicast skips
both. The cost is that, while dead hosts hold the queue above the limit, a host that returns may wait up to 3 s for its
next ARP request, unless it sends one itself.

## Configurations and callers

| Case | Before | Now |
|---|---|---|
| A host that the others do not list, or any other fault that changes no counter of this host | Blind, with no line about it | The writer logs the probable cause after a second, then once a minute |
| A receiver with a lower `max_instruments` | Blind; "corrupt datagrams" | An error that names the key, and the counter `instrument_ids_over_limit` |
| A recovery server with a lower `max_instruments` than its host's segment | Could build no snapshot, and said nothing | Exits with both values, so its restart reads the new file |
| Another `mtu`, a higher `max_instruments` or `max_age` | Live | The same, and tested |
| Another order of hosts | By reading: indexes and cookies never leave a process, and two publishers that take over together are separated by their epochs | The same |
| `publish_heartbeat` in a sequenced feed | Each call started an epoch with no instruments | It continues the last message, and is ignored after a refused message or `publish_feed_gap` |

A configuration digest in every probe was considered and rejected: a rolling change of the file needs hosts that differ.

## Limits that remain

- An update's age starts when it reaches the feed socket. If the publisher's whole machine is paused, the time that
  datagrams spend in the network card's ring is not counted.
- A feed that restarts its sequence under the same session id cannot be told from a replay of the same session.
- Recordings have no checksum. If only the last 127 bytes or fewer are unwritten, the last entry replays with zeros.
- A linked feed handler does not notice a replaced interface, and uses the program's own spdlog logger.

## Were fault tests loosened?

We read every change to scenarios/, the simulation and the scenario checker.

| Change | Verdict |
|---|---|
| `replay`: its 2% loss no longer overlapped the outage and the pause | Looser. Restored; it passes |
| `overload`: bursts of 100 ms instead of 200 ms, and no target for blind readers | Looser. Restored; it passes |
| `many-hosts`: no target for `repair_amplification` | Looser. Restored, so a miss is reported |
| `nak-storm`: 59 readers subscribe to subsets, and 57 receivers sleep 500 µs | Lighter for the machine that emulates 60 hosts. The hosts, outages, rates and limits are the same. Kept |
| The simulation skips unsubscribed sequences before a snapshot without a gap | As strict: each skipped update is checked. But nothing compared the snapshot's feed position, so a skipped feed gap could pass. Now checked |
| The simulation's final validity check waits one refresh cycle | Necessary, since a definition after a feed gap validates no other field. Now each update must validate its own field at once, and readers must stay live through that cycle |
| The simulation lets a reader move to a lower epoch after 500 ms | Too loose: it allowed that on any host. Now only after the reader's segment was replaced |
