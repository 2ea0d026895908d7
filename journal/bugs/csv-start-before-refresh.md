# A refresh at the start of a CSV moved its start

**Found by** independent model-run tests: `tools/csv_range_before_refresh_keeps_old_quote.py` (also with `--parts`) and `tools/csv_starts_at_refresh_definition.py`.

**Symptom.** Merged CSV files of adjacent ranges or parts had bid 100 fresh 2 s after it became 110. A CSV whose first symbol came from the feed's refresh cycle started an hour early, with a later halt.

**Cause.** A refresh has the time of its value. A range took the source's clock from its first entry, and so stated no start. The reader took every refresh after the state for a part of it, and played them all at the first ordinary row.
It also took a cycle's definition, which has the quote's time, for [a range's start](csv-range-start.md).

**Fix.** A range reads ahead to its first new update, and goes back from that by the scheduled time in between. Without a stated start, the reader finds the end of the state, where a field repeats or a feed gap follows.
It starts at the earliest newer value of a field that the state has. A definition states no start if the next row has its time.

**Retest.** The first fix took a restated old trade after a feed gap for a new update, so a halt played early (`files/csv_range_starts_at_old_restated_trade.py`, a regression). It started late if the source had another clock
(`csv_range_starts_late_with_other_source_clock.py`). In 900 seeds of a fuzzer with a lossy feed, 81d5521 has a wrong bid or volume outside a hole in 62, and this code in none.

**Cost.** A range holds up to 1,048,576 leading refreshes in memory. With more, it starts at `--from` if one of them is that new, and otherwise at its first change.

**Test.** `CsvStart.*` and `CsvIntegrity.RefreshesAfterAnOpeningState*`, seen to fail without the fix. Each script exits with 0 in 5 of 5 runs, and with `--control`; `--parts` ran once.
A fuzzer of chained ranges and merges with a refresh cycle had 7 wrong and 2 incomplete results in 509 before. In 517 afterwards it had no wrong one, and one incomplete (seed 344, whose symbol has only a trade summary; not reduced).

In 1,340 more seeds, about 18 merges newly lack a value in the first second after a cut: a feed gap there has no time, and now plays at the range's start. Three seeds that 81d5521 passes have [a hidden hole](hole-before-invalid-opening.md) or [an early status](csv-plays-restated-status-early.md), or were not reduced.
