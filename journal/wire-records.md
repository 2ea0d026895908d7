# Wire records: 40 bytes, delta-coded, or 24 bytes

**Problem.** A send call carries at most 64 kB, and costs 21 to 30 µs to four hosts whatever is in it. To 59 emulated hosts it takes
170 µs or more, so 1,540 records of 40 bytes in a call could not quite carry 10M/s: the outages of `nak-storm` dropped 2.9 MB each instead of
0.8, because the sender had a backlog. Smaller records also lower the link's load and lengthen the time that a socket buffer covers.

No format may keep state between datagrams, because a lost one must not make later ones undecodable, and a repair must serve any host.
That rules out the largest gain, a difference from the instrument's previous quote.

## Delta-coded, commit db1a941

A record is a u32 with the kind, the flags and seven length codes, then seven fields without their leading zero bytes. Times are
differences from the previous record. Median and range of three alternating runs on a quiet 32-vCPU machine:

| Measure | 40 bytes | Delta-coded |
|---|---|---|
| UDP payload of an update: generated feed; 698,387 real ticks | 41.6 B; 41.6 B | 22.9 B; 21.8 B |
| Sender's time for an update, without the kernel (`stage_bench`) | 6.1 ns (6.0-6.1) | 21.9 ns (21.3-35.8) |
| Receiver's time, likewise | 17.2 ns (17.0-17.3) | 24.0 ns (23.6-39.0) |
| p50, 1 host x 16 readers, 2M/s | 12.9 µs (12.5-16.1) | 13.7 µs (13.3-15.1) |
| p50, 4 hosts, 10M/s | 28.2 µs (26.1-28.9) | 33.8 µs (30.5-34.8) |
| `nak-storm`: outage's end to live, p50 | 95 ms (90-110) | 54 ms (27-56) |

It was expected to take about 5 ns each way, having no branch. But seven variable-length stores form one chain of address
dependencies. It saved the sender 6 ns of kernel time and cost it 16, so the 40 bytes stayed at first.

## Chosen: 24 bytes, with extensions

The cost was in the variable length, not in the packing. An ordinary quote or trade fits 192 bits of fixed fields: an id below 2M, a
price below 140,737, a spread below 4.29, sizes below 1M and a time within 2.1 s of the datagram's. Anything else keeps its 24-byte
slot and puts its payload at the end of the datagram. So every record is at a known offset and decodes by itself, and a send carries 2,551.

The payload of an update is 25.1 B for the generated feed and 27.5 B for the real ticks, which have one-sided books and pauses of seconds.
A feed in which nothing fits takes 50 B, a fifth more than before.

Nanoseconds in `stage_bench` on a machine that was also compiling. Each cell is the median of three alternating runs' best rounds. Rows
were measured at different times, so only the two sides of one arrow compare.

| Step | Sender | Receiver |
|---|---|---|
| Scalar, decoded inside the writer's loop | 6.8 → 7.7 | 14.1 → 13.2 |
| Decoded into an array first (8f7eae4), which the writer's vector loads need: on a temporary they would stall | | Not compared; 16.2 in a later series |
| Four records at a time with AVX2, validated in the same pass (3c06434). The receiver's figure includes a faster segment writer | 11.8 → 8.1 | 19.5 → 12.5 |
| The sender also copies slots with AVX2 (09b3342) | 6.9 → 6.1 | |
| The sender's blocks have 16 slots instead of 32; it prefetches 128 ahead instead of 64. Not taken | 8.1 → 8.4; 7.9 | |
| Eight at a time with AVX-512 (d1bc866), alternating in one process. Not taken | 6.2 → 5.9 | 10.0 → 9.7 |
| SSE2 instead of AVX2 everywhere, the writer included, likewise | 6.2 → 12.9 | 10.0 → 18.6 |

AVX-512 was expected to gain 2 ns at each end, since it has far fewer instructions. On a quiet machine `max-rate-multicast` was 39.9M/s
(36.5-45.4) with it and 41.6 (41.6-43.5) without, so it was removed. Without AVX2 the sender's own time is twice that of the 40-byte format.

[The highest multicast rate](network-throughput.md) and [repairing a shared loss](repair-coalescing.md#60-hosts-on-32-cores) have the
effect on whole scenarios.

## What a feed that never fits loses

The fan-out benchmark's payloads are checksums, so every record is extended. With four hosts on a busy machine, format 1 held 24M/s with a p50 of 137 µs
and had gaps at 32. Format 2 held 14M/s, fell behind at 18, and had 12 to 20 gaps at 24. At 10 and 14M/s it still had the lower p50: 40 against 56 µs, and 50
against 90, which includes the sender's [shorter batches](tail-latency.md). This was found only in the final comparison, since `stage_bench` and the
scenarios use prices that fit.

Each extended record first pays for a failed compact encoding. Trying only one update in 32 after 32 failures took the gaps at 24M/s from 16 (5-16) to 12 (5-12),
and was not taken. The rest of the cost was not profiled; a loop over runs of extended records in both codecs is the next thing to try.

## Extended records in one pass

The cost was in the control flow, not in the 48 bytes. The vector encoder stopped at the first update that did not fit, so each extended record paid for a
dispatch, a group of four and the bookkeeping of a datagram. Now one pass encodes up to 64 updates as if all fit and returns a bit mask, and a scalar
loop overwrites the others. The decoder inlines the same loop, and skips the general validation for a quote or trade.

Nanoseconds an update in `stage_bench --extended-fraction F`, as the median and range of three alternating runs on a busy development machine:

| Extended | Sender before | Sender now | Receiver before | Receiver now |
|---|---|---|---|---|
| None | 7.8 (7.6-8.7) | 8.9 (4.9-9.5) | 15.1 (15.0-16.3) | 16.7 (9.6-17.2) |
| 30% | 19.9 (15.4-22.6) | 12.8 (12.2-13.2) | 17.2 (12.8-20.2) | 18.5 (18.5-19.4) |
| All | 45.1 (44.4-48.6) | 15.3 (13.6-17.2) | 27.7 (27.5-28.3) | 21.4 (19.4-23.9) |

A second datagram format with 40-byte records would save another sixth of the bytes. It was not built: it needs a rule for choosing the format,
and helps only if more than two thirds of a feed misses.

The first version dropped an extended record that was the last of a full batch. The round-trip tests passed, because they offer the rest again, as the
sender's bulk path does but its path for single records does not. `stage_bench` compares every update, and found it; a test now covers that record.
