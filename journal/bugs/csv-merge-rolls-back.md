# A merge of overlapping CSV files rolled the state back

**Found by** independent model-run tests: `storage/merged_csv_range_rolls_back_state.py`, `tools/overlapping_csv_repeats_feed_gap.py`.

**Symptom.** Volume 600 for 1,000, an old bid and a lost halt. A feed gap in both files left everything invalid.

**Cause.** A merge passes one time's rows file by file. The later file's refreshes and feed gaps undid the earlier file's rows, and its own copies
were then removed as repeats.

**Fix.** A refresh is dropped while another file is ahead of it, and feed gaps are matched like rows. Once a file has changed an instrument at some
time, its further values of that time are kept. A trade that would then have to count twice is refused.

**Property test.** `CutAndJoin` compares the state at every time, in each format. It also found that a file's leading feed gap played late, that
definitions became valid or invalid at the wrong row, and that DBN lost an equal fill at a cut. These are fixed. It passed with 5,000 seeds, and runs
250. It accepts either refusal of the overlap filter.

**Cost.** A range that opens after a feed gap is refused if it overlaps another file and has a trade at its first time.

**Test.** `CutAndJoin.CsvBy*` and `CsvIntegrity.FeedGapOfOverlappingExportsCountsOnce`, seen to fail without the fix. Each script exits with 0 in 5 of
5 runs, and with `--control`.
