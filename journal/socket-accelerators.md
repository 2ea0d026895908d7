# Running without UDP offloads

**Problem.** Trading firms preload Onload or VMA/XLIO. Under the mocks in tests/transport/accelerators, 7e4c913 does not work:
with Onload's, `one-remote-host` ends in set-up with "cannot set socket option UDP_GRO"; with VMA's, the remote reader got 3 of 2,000,001
updates. Neither library was run: both need their own network cards.

## What the libraries do

Read in Onload 6caaed92, libvma 97748dc1 and, for the path to the kernel only, libxlio 022c04e5.

| Library | Behaviour | Where | Consequence |
|---|---|---|---|
| Onload | Every `IPPROTO_UDP` option gives `ENOPROTOOPT`, after the backing kernel socket has taken it | `ci_udp_setsockopt` | Ignoring the error is not enough. `UDP_GRO` is set only after a probe |
| Onload | `MCAST_BLOCK_SOURCE` has no handler | udp_sockopts.c | Its result is ignored, and `receive` filters too |
| Onload | `SOL_UDP` control messages are skipped; with `IP_PMTUDISC_DO` a large send gives `EMSGSIZE` | `ci_ip_cmsg_send`, udp_send.c | `EMSGSIZE` also falls back at run time |
| Onload | `sendmmsg` returns the error even after it sent some messages | `citp_udp_sendmmsg` | Those are sent again, and dropped as duplicates |
| VMA, XLIO | Control messages are dropped, even on the way to the kernel | `socket_fd_api::tx_os` | No call fails, so only a real send shows it |
| VMA | Unknown options go to the kernel socket, and succeed | `sockinfo_udp::setsockopt` | The same |
| VMA | Only `SO_RCVBUF` sizes its queue | The same | It is set before `SO_RCVBUFFORCE` |
| VMA | `SO_MEMINFO` has no handler, so it describes the empty kernel socket | `sockinfo_udp::getsockopt` | A receiver never leaves live data in a queue whose size is unknown |

The Onload mock's spurious `EAGAIN`, for a contended stack lock, has an arbitrary rate.

## The probe

| Option | Why not, or why |
|---|---|
| Check the result of `setsockopt` | Misses VMA |
| Send a segmented datagram to the socket itself | Misses Onload wherever it passes a local send to the kernel |
| Look for the libraries' names or symbols | Misses the next library, and a release that gains the feature |
| A key in the cluster file | Wrong by default under either library |
| **The first two together** | Chosen. With loopback down, a malformed control message that must give `EINVAL` replaces the send |

A refused segmented send used to turn segmentation off for the socket's life. It now does so for 256 batches, since one IPsec route must
not cost a recovery server its other destinations, and it is counted.

## Speed

The quiet machine, 3b9a8d2, `bench/network/measure-accelerator-mock`, three runs of 2 s each. The rate search has steps of 4%.

| Measure | Onload mock | VMA mock |
|---|---|---|
| Raw sockets, M updates/s | 10.6, 10.1, 12.1 | 10.4, 11.9, 10.5 |
| Raw sockets with one datagram a call, M updates/s | | 8.8, 8.2, 9.1 |
| Furlong without a gap, M updates/s | 10.0, 8.8, 9.2 | 8.8, 8.8, 9.2 |
| Median against raw sockets | 86% | 83% |
| Worst pair of runs | 76% | 74% |
| p50 at 2M/s, µs | 17.3, 13.2, 14.1 | 17.2, 14.4, 13.5 |
| p99.9 at 2M/s, µs | 84, 84, 114 | 145, 111, 125 |
| `min_live_fraction` at 2M/s | 1, 0.998, 0.998 | 0.998, 1, 1 |

With offloads, p50 at 2M/s was 15.0, 16.2 and 14.3 µs: at that rate a batch is one datagram, so the offloads do nothing. `sendmmsg` by
itself gains 20%. The limit is the kernel's 5.6 µs for each datagram through veth and bridge, all on the sender's core, so coalescing in
user space on the receiving side was not built. At the highest rate the sender is saturated, and readers were live for only 60 to 91% of
the time: under the mocks a 10M/s burst makes them stale.

## A falsely empty feed socket

**Problem.** Under Onload's mock with one lossy feed line, [the audit](audit.md) found deadlines up to 1.25 ms too late (P6). Repeated with only that fault, 5 of 50 episodes had it, by up to 2.7 ms.

A datagram's arrival time is the start of the last read that found both lines empty. With two healthy lines, a false `EAGAIN` on one is harmless, because the other has the datagram. If the other lost it,
both look empty, and the datagram's wait since the previous read is forgotten: one sleep or preemption of the publisher. The feed time does not show it either, because that is below `feed.max_delay`.

| Option | Why not, or why |
|---|---|
| Document it as part of `feed.max_delay` | True, but 5 ms is five times the default `max_age`, and most of the error is avoidable |
| Use the last empty read but one | A sleeping publisher's prices would always look one sleep older |
| Read again after a pause of 1 ms, as the receiver did for its live socket | It leaves errors of up to 1 ms, and each user of a socket needs its own copy |
| Chosen: under an accelerator, `UdpSocket` is drained only if two consecutive reads agree | It covers every socket, and replaces the receiver's rule. An accelerator's read is no system call, and kernel sockets pay nothing |

Two more runs, of 101 episodes in all, then had no late deadline. The first shared its CPUs with a load average of 60, and four of its readers went blind once. A real library's lock can be held across both reads, which the mock never does. That remainder is the allowance of `feed.max_delay`, and the guarantees say so.
