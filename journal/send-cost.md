# Where the 7 µs of one send goes

Remote latency is almost all kernel time. With back-to-back sends of duration T, an update waits T/2 for the call in
progress and then takes about T to reach the receiver, so p50 is 1.5 T. Early probes gave T = 7-9 µs, unexplained.

`raw_socket_bench` (bench/network) is the roofline: 40-byte records at 2M/s, namespaces on a bridge, MTU 1500, both
threads pinned and spinning, no protocol. The machine is a 32-vCPU AMD EPYC guest with Linux 7.3. The hypervisor moves
vCPUs between core complexes, so T is about 6.1 or about 7.3 µs for a whole run. Rows are the median and range of five
alternating runs.

## Profile

`perf record -g` on the sender's CPU (timer sampling; the guest has no performance counters):

| Share of the CPU | Work |
|---|---|
| 9% | Route lookup |
| 11% | Allocating and filling the packet |
| 14% | UDP and IP output, the veth driver, and raising the software interrupt |
| 21% | The bridge, a third of it for a copy to the bridge's own interface |
| 21% | The receiving host's IP and UDP input and the backlog queue, which a veth pair runs on the sender's CPU |
| 3% | RCU callbacks |
| 21% | System call entry, the socket layer and the benchmark itself |

There is no hot spot. The time is spread over 269 kernel functions and the largest takes 2.3%. That is the shape of a
cost for each call and return, which fits this kernel's return and indirect-branch mitigations; it could not be booted
without them to confirm that. Over 40% is the emulated switch and the emulated receiver, which real hardware would
take off the sender's CPU.

## Experiments

| Change | T, µs | p50, µs | p99.9, µs | Result |
|---|---|---|---|---|
| None: no route for the group | 7.3 (6.3-7.7) | 11.7 (10.7-11.7) | 766 (737-884) | |
| A default route | 7.4 (6.5-7.6) | 11.4 (11.2-11.9) | 784 (749-979) | No gain |
| A route for 224.0.0.0/4 | 7.2 (5.9-7.3) | 10.9 (9.5-11.3) | **97** (83-135) | Taken |
| That route, and the sender's host joins the group | 7.1 (6.4-7.7) | 11.6 (10.8-12.1) | 771 (716-902) | The gain is lost |
| The same, with its own source blocked | 6.8 (6.1-7.3) | 10.4 (9.9-11.2) | **96** (90-119) | Taken |
| A connected socket, no route | 7.2 (6.2-7.4) | 11.1 (10.5-11.9) | 789 (765-998) | No gain: `udp_sendmsg` ignores the socket's cached route for multicast |
| Unicast | 6.6 (5.7-6.8) | 10.4 (9.1-10.5) | 110 (87-117) | The same as multicast with a route |
| Bridge netfilter on (the kernel's default), against 7.7 and 12.4 off | 8.7 (6.9-9.3) | 13.9 (10.8-14.7) | | Off in every emulated switch |
| macvlan instead of the bridge, against the same | 6.7 (5.5-7.0) | 10.0 (8.8-10.9) | | A cheaper emulation, not a cheaper product |
| One veth pair and no switch | 4.9 (4.4-5.6) | 8.3 (7.7-9.3) | | The bridge costs 2.5 µs |
| 16-byte records | 7.3 (6.3-7.8) | 11.6 (10.3-12.9) | | Bytes do not matter at this rate |
| A receiver that polls only every 20 µs | 7.2 (6.2-7.7) | | | Polling does not contend with the send |

Single runs with `IP_MULTICAST_LOOP`, IGMP snooping, `SO_NO_CHECK` and `SO_TIMESTAMPNS` were inside the range between
runs. veth offloads the checksum anyway. Freeing the packet, which the receiver defers to the CPU that allocated it,
is 3% of the profile.

**The tail was the finding.** It was first taken for machine noise, until the unicast runs, made only to test the
connected socket, had a p99.9 six times lower. `__mkroute_output` caches a multicast route only if a route with a prefix
of at least 4 bits matches and the interface is not a member of the group. Otherwise each send allocates an entry that
RCU frees later, thousands at a time, on the sender's CPU. A publisher must be a member, to hear a higher epoch. But
the membership test honours source filters, so every group socket blocks its own host's address (`MCAST_BLOCK_SOURCE`).
The route needs an administrator, so a daemon that sends multicast warns when it is missing. This applies to real
interfaces too.

## Receive calls

These alternate every 8 ms inside one run, which removes the variation between runs. One-way time relative to `recv`,
the same within 0.05 µs in three runs:

| Call | Extra time, µs |
|---|---|
| `recv`, `recvfrom` | 0, but they do not return the size of coalesced datagrams |
| `recvmsg` | 0.15 |
| `recvmmsg` with room for one | 0.2 |
| `recvmmsg` with room for more | 0.4, for the failed second read |
| `poll`, then `recvmsg` | 0.4 |

So `UdpSocket::receive` uses `recvmsg` on a queue that was empty, and `recvmmsg` once there is a backlog. Comparing
separate runs had suggested a 1.2 µs gain for `recv`, which was placement.

## Conclusion

A program cannot make the median send cheaper with ordinary UDP. The roofline on the bridge is p50 10.2 µs (9.7-11.4)
at 2M/s to one host, and 24 µs at 10M/s to four, where T is 16 µs. Unpaced, four hosts receive 73M records/s.

The options of `raw_socket_bench` that varied the link (macvlan, a veth pair, bridge netfilter, IGMP snooping) are in commit 7e4c913. The
benchmark now runs on the scenarios' hosts, which use the link that won.
