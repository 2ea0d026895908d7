# Fixed against delta-coded wire records

**Problem.** A send call carries at most 64 kB, which is 1,540 fixed 40-byte records, and costs 21 µs to four hosts whatever
its record size: `raw_socket_bench --hosts 4 --rate 0` gives 78M records/s with 40 bytes and 149M/s with 20. Smaller records
should therefore raise the sender's limit, and they halve the link's load and the time that a socket buffer covers.

**The delta-coded variant** is commit db1a941. A record is a u32 with the kind, the flags and seven length codes, then seven fields
without their leading zero bytes. Times are differences from the previous record, and the ask is a difference from the bid. It has
no data-dependent branch. It keeps no state between datagrams, because a lost datagram must not make later ones undecodable, and a
repair must serve any host. That rules out the larger gain, a difference from the instrument's previous quote. Datagrams are padded
to one size, which `UDP_SEGMENT` requires.

Median and range of three alternating runs on a quiet 32-vCPU machine; the real ticks were run once on a busy one.

| Measure | Fixed | Delta-coded |
|---|---|---|
| UDP payload of an update: generated feed; 698,387 real ticks | 41.6 B; 41.6 B | 22.9 B; 21.8 B |
| Sender's time for an update, without the kernel (`stage_bench`) | 6.1 ns (6.0-6.1) | 21.9 ns (21.3-35.8) |
| Receiver's time, likewise | 17.2 ns (17.0-17.3) | 24.0 ns (23.6-39.0) |
| p50, 1 host x 16 readers, 2M/s | 12.9 µs (12.5-16.1) | 13.7 µs (13.3-15.1) |
| p50, 4 hosts, 10M/s | 28.2 µs (26.1-28.9) | 33.8 µs (30.5-34.8) |
| `nak-storm`, 60 hosts: p50 latency in bursts | 24 ms (19-33) | 16 ms (12-17) |
| `nak-storm`: outage's end to live, p50 | 95 ms (90-110) | 54 ms (27-56) |

**Chosen: fixed.** To four hosts, halving the bytes saves the sender 6 ns of kernel time an update, and the coding costs it 16 ns.
It also adds 7 ns to the receiver, which is the slowest stage. Delta coding wins only where bytes are the limit: with the emulated
switch, which copies each packet to 59 hosts on the sender's core, and presumably on a link below 5 Gbit/s, since 10M/s takes
3.4 Gbit/s with fixed records. Fixed records also let a receiver validate a datagram and skip its duplicate part without decoding.

**Wrong guess.** A branch-free codec was expected to take about 5 ns each way. Seven variable-length stores form one chain of
address dependencies. A vector encoder (`vpcompressb`) was not tried, because the binary must run on any x86-64.
