# A redundant path only ever helps

**Problem.** At ff4d157 each added path was one more thing that could stop a host.

| Fault | Result at ff4d157 |
|---|---|
| A daemon restarts while line B's or the mirror's interface is down | Exit status 1 |
| The mirror's interface is created again, or the network drops its group | Never joined again. No log line, and `doctor` says ok |
| A mirror of 1 Mbit/s, with a send buffer of 200 kB | The healthy group stalls with it: 120 stale periods in 3 s |
| A feed group in 232.0.0.0/8 | An any-source join, which such a network ignores |

Feed lines, groups, relays and recovery servers each had their own handling, or none. Commit 13316d7 has three mechanisms for all of them. This entry
was written afterwards from the code. The alternatives are reasoned, and none was built or measured.

## Following an interface

The kernel ties a membership and a multicast interface to the interface's index, which a driver reload or a recreated bond changes.

| Option | Why not, or why |
|---|---|
| Exit, and let the supervisor restart the daemon, as before | A fault of the second path interrupts the first. A linked handler cannot exit |
| Open new sockets and pass them to the data thread | That thread would need a check in each pass, and waiting datagrams would be lost |
| Listen for netlink events | A missed event needs polling anyway, and a switch that drops a group causes no event |
| Chosen: the monitor thread polls, and changes the options of the socket in use | The data thread takes no part. A new unicast address needs a new socket, which `dup3` puts behind the old descriptor |

`InterfaceBinding` does this ten times a second, and joins a silent group again once a second. `allow_one_failure` lets either of two sockets open
without its interface, but not both, so a wrong configuration is still refused at the start.

## A slow group

Both groups shared a socket, and so a send buffer, and the sender waited until each had taken a batch. Now each has a socket, and a batch is
complete once one has taken it. The slow group loses that batch, which the other carries to every host. Unicast destinations still all wait,
because there each one is some host's only path.

## One state for every path

The thread that uses a path counts what was expected, what was delivered, and what was delivered within `max_age`. `PathMonitor` derives `up`,
`no_interface`, `silent` or `slow` from those counts, once for the log, `doctor` and the metrics. Only the expectation differs:

| Path | Expected |
|---|---|
| Feed line or received group | What the other one delivered in time. For a sole group, that a server's stream advances |
| Relay | Data in each window in which any relay delivers |
| Recovery server | An answer to each clock probe |

Comparing with the other path keeps a quiet market from looking like a fault. The old alert for a silent feed line compared counters over time, and cleared
when the daemon restarted.

## Cost

The count for each received batch was suspected of raising the tail under loss. [It had not](loss-measurement.md).

`tests/cli/test_paths.py` has each fault above, and a relay that restarts or gets a new interface, with real daemons in network namespaces.
