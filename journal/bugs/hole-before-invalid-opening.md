# A hole before a CSV range that opens after a feed gap is hidden

**Found by** independent model-run tests: `files/hole_before_invalid_opening_is_hidden.py`.

**Symptom.** Two CSV ranges with a hole were merged without a warning, and the first one's bid was fresh throughout the hole.

**Cause.** A merge [finds a hole by the later range's state](part-csvs-hide-downtime.md), and compared only its valid values.

**Fix.** An invalidation in that state has the time of the symbol's last quote. It is a change if the earlier file ended with an older quote.

**Cost.** None.

**Test.** `CsvIntegrity.HoleBeforeAnOpeningThatIsInvalidIsAGap`, seen to fail without the fix. The script exits with 0 in 5 of 5 runs, and with `--control`.

**What stayed open.** If the feed has restated only the definition, the state has no invalidation and no time of a quote. A fuzzer with a lossy feed has an old bid or volume inside a hole in 4 of 900 seeds, against 15 at 81d5521.
Taking every field that became invalid for a change gave 22 false gaps between adjacent ranges in the other fuzzers, and is not used. Their cause may have been a range's own first row, which was not tried again.
`CsvIntegrity.HoleBeforeAnOpeningWithOnlyADefinitionIsAGap` is expected to fail.

**Resolution.** [Such a merge is refused](../csv-exports.md), and the inference is deleted. The tests are in `tests/feed/hole_between_inputs_test.cpp`.
