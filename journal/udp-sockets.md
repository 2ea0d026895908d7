# UDP sockets: what the kernel does, and what `UdpSocket` does about it

The protocol needs a transport that batches, never fragments, uses one interface and never blocks. Each assumption was
checked against `udp_sendmsg`, `udp_send_skb` and `__udp_enqueue_schedule_skb` in net/ipv4/udp.c (an old and a recent
version) and `__mkroute_output` in net/ipv4/route.c, or by a test in tests/net on Linux 7.3, as the last column says.

| Assumption | What the kernel does | Consequence | Evidence |
|---|---|---|---|
| One `UDP_SEGMENT` send takes any batch | At most `UDP_MAX_SEGMENTS` datagrams (64; 128 in recent kernels), else `EINVAL`; at most one IPv4 packet, 65,507 bytes, else `EMSGSIZE` | `send` splits at 64 datagrams and 65,507 bytes. At MTU 1500 a call carries 44 datagrams | Source, test |
| A datagram above the MTU fails the same way everywhere | `EINVAL` in old kernels and `EMSGSIZE` in new ones. Old kernels compare the segment size with the MTU even when the payload is shorter | A single datagram is sent without the control message. `mtu` above the interface's is refused at start-up | Source, test |
| Segmentation works on every device | `EIO` on an IPsec route, and in older kernels on a device without checksum offload. `SO_NO_CHECK` gives `EINVAL` | The first `EIO` switches the socket to single datagrams, and the batch is sent again | Source; test with an injected `EIO`, since the test kernel has no ESP |
| A send can be partial | It is all or nothing. `EAGAIN` means that the send buffer is full | `send` returns the bytes of the calls that succeeded, always whole datagrams | Test with a rate-limited queue |
| `ENOBUFS` reports a full device queue | `udp_send_skb` turns it into success unless `IP_RECVERR` is set | It is loss, repaired like any other. `IP_RECVERR` stays off: with it, an ICMP error from one dead host fails a later call that concerns another | Source |
| Large datagrams are not fragmented | They are, by default | `IP_PMTUDISC_DO`: the send fails and is counted | Test |
| A coalesced read fits its buffer | Up to 65,535 bytes; a shorter buffer loses the rest. The segment size is attached only to a coalesced read | 64 KiB for each of 16 reads, untouched until used. Truncated and empty reads are discarded, so a datagram size is never 0 | Test |
| A socket receives only the groups that it joined | With the default `IP_MULTICAST_ALL`, it receives any group that any socket joined, on any interface, if the bound address and port match | Bind to the group address, and turn the option off. Two streams on one port stay apart by group, and by stream id if they share the group too | Tests |
| Multicast leaves by the interface of the bound address | Only by a fallback in the route lookup | `IP_MULTICAST_IF` with the index and the address. Unicast follows the routing table | Test with two interfaces |
| `IP_MULTICAST_LOOP` decides local delivery | Not on a loopback interface, which always delivers, once | Hosts on 127.0.0.x work whatever the option | Tests |
| `SO_RCVBUF` grants the request | It clamps to `net.core.rmem_max` without an error, and reports twice the size | `SO_RCVBUFFORCE` first; then a warning with both sizes and the sysctl | Test |
| `SO_REUSEADDR` is harmless | Two UDP sockets can then bind one unicast port, and only one gets the datagrams | Only group sockets set it, so a duplicate daemon fails at start-up | Test |

`is_drained` exists for freshness. A datagram's arrival time is not known, but it is later than the start of the last
call that found the queue empty. Kernel timestamps were rejected: they are on the wall clock, which can step.
