# Leaving a slow relay

**Problem.** A host left its relay only after 20 ms of silence. With 5 ms of delay on one of two relays, its hosts were blind until the
delay ended: 2.0 blind reader-seconds in `slow-relay` at 7e4c913. On [60 machines](separate-machines.md) the hosts of two starved relays went
blind in the same way.

| Option | Outcome |
|---|---|
| Count a late datagram as silence | Not built. The old lease kept the host's own relay and added a second. If the publisher or the network is the cause, every host would take two copies for as long as it lasts, and change relays every 20 ms |
| Choose by the round trip of a probe | Not built. It misses a relay that answers at once but gets the stream late, or loses it |
| **Lease a second relay for one window, and compare both on the stream itself** | Chosen. One measure, the share of updates that are lost or older than `max_age`, covers silence, delay and loss |

A trial must halve the failure rate to win, so that a fault of the publisher moves nobody. The host's own relay wins as soon as it is healthy,
which keeps the load even. Trials that carry data back off to one in 8 to 16 windows; a trial of a silent relay is free and does not.

| Measure | 7e4c913 | Now |
|---|---|---|
| `slow-relay`: blind reader-seconds (one run each, busy development machine) | 2.0 | 0 |
| The same: `min_live_fraction` over 5.5 s with two faults | Not reported | 0.989 |
| Simulation, all relays slow: extra packets | 0 | Under 10% |

The threshold of 10% was not tuned. Below it a host stays and repairs.
