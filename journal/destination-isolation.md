# One destination never delays another

**Problem.** A UDP datagram counts against its socket's send buffer until it leaves the machine. With one host behind a 5 Mbit/s egress queue, its
datagrams filled the buffer that all destinations shared. The sender waited for it, relays and recovery servers lost their sends to everyone, and every host went blind.
The earlier [guard](linux-assumptions.md) covered one cause of such a queue, a pending ARP request, and no other.

| Option | Verdict |
|---|---|
| A socket for each destination from the start | Messages are accepted by source port, so all need the same port. The kernel then walks up to 1,024 sockets for each datagram that arrives there, and a process runs out of descriptors |
| The same with ephemeral source ports | Loses the check of roles by port, and firewall rules |
| Sockets connected to their destinations | Each takes that peer's input away from the shared socket |
| Move a destination at `EAGAIN` | The shared buffer is full by then, and multicast has to stay on it |
| **Move a destination when a quarter of the shared buffer is in use** | Chosen. A healthy network keeps one socket and pays one `SIOCOUTQ` for every 2.7 MB, as before. It replaces the ARP special case |

The second socket is bound with `SO_REUSEADDR` set on both for the duration of that call, so a duplicate daemon still fails to start. It is connected to a
port that never sends, so it takes no input. The sender now finishes a batch as soon as one destination has taken it, as it already did for two groups.

Three more faults let one moment or one route stop a destination for good:

| Fault | Cause | Fix |
|---|---|---|
| One ICMP "fragmentation needed" made a host blind for 600 s | `IP_PMTUDISC_DO` obeys the cached path MTU | `IP_PMTUDISC_PROBE`. A low path MTU at start-up is logged, since it may be such a cached value |
| A kernel that refuses `UDP_SEGMENT` with `EINVAL` sent no snapshot | The fallback listed two error numbers | Every error except a lack of buffer space falls back |
| An address that is also on `lo` joined its groups there | The first match won | Interfaces are ranked |

## Only the first destination was isolated

The slow path was later put in front of every host of a rotation of five, with a send buffer of 208 kB. Three healthy hosts then missed 940,000 live updates in 5 s, and the rotation ended.
`ss` showed one extra socket and a full shared one. A bind needs `SO_REUSEADDR` on every socket of the port, and the first clone had it cleared again. So each later bind failed, and its destination fell back to the shared socket.
The tests had one slow destination, which got the one clone. Clones now keep the option, and the healthy host missed no update during the fault.

| Other sending socket | State |
|---|---|
| A forwarder's, and a recovery server's unicast | The same `SendQueues` |
| The repair group | Its job always went first, so a full buffer stopped every unicast repair. A refused send now gives the next turn to a host |
| The feed's sender | A socket for each destination, none of which is waited for |
