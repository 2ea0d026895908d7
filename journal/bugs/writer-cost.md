# The segment's checksums made saturated hosts blind (partly fixed)

**Found by** [the measurement of the fixes' cost](../cost-of-fixes.md).

**Symptom.** In `full-scale`, readers were blind for seconds without a fault, and a failover took 3 to 5 s instead of 0.5. That also held with the crash outside a burst,
where 0.3.0 takes 67 to 131 ms. The readers of a linked handler that restarted at 10M updates/s waited 1.1 to 2.8 s instead of 0.4.

**Cause.** [Verified reads](damaged-segment.md) and [the change log](unresumable-crash-points.md) doubled a writer's time for each update. The emulated hosts share
one machine, whose receivers then take every core in a burst. With 24 hosts on 14 cores, 0.3.0 passed and 87ef29b failed in the same way; with 18 hosts both passed.

**Fix.** A quote that replaces a valid one logs and sums only its own words. A slot's checksum uses vectors.

A live reader's check of its segment, every 10 ms, also stopped replaying records, which saved 0.4% of the CPU time. That left a reader blind after a damaged header
(`segment/damaged_header_blinds_caught_up_reader.py`), and was undone. `TruncatedSegment.LiveReaderFollowsTheNextWriterAtItsExactFeedPosition` fails with that change applied again.

| Loop over 8 writers on one core, busy machine, 10 runs | ns for each update |
|---|---|
| 0.3.0 | 9.8 to 15.2 |
| Before | 19.3 to 27.0 |
| After | 15.6 to 21.5 |
| Not kept: the quote's words in SSE2 pairs | 15.0 to 26.5 |
| Not kept: the whole table writer in AVX2 | 13.6 to 21.1 |

Moving the entry's checksum to its first cache line gained nothing.

**Open.** The 24 hosts on 14 cores still fail, with a failover of 1.7 s instead of 3.9. The rest is the price of the two fixes, which prevent a wrong price and a gap.

**Test.** `WriterResume` covers the shorter log, and `RunningWriterDamage` the checksums. `test_design_load.py` has the expected failure.
