# Exports that were joined under one header hid a hole

**Found by** reading; the documents had it as a limit.

**Symptom.** The CSV files of two ranges or parts, joined under one header or without their last two columns, read as one feed. Prices stayed valid across the hole.

**Cause.** The second file's opening state looks like a refresh cycle.

**Fix.** The first row of such an export has the payload `start`, and the reader refuses that after any other row. Release 0.4 ignores it.

A feed gap as each export's first row lost: it gives every backtest of one file a gap that never happened. A flag lost, because release 0.4 refuses unknown ones, and it is in the last two columns.

**Cost.** None. Existing exports have no mark, and [no inference can replace it](../csv-exports.md).

**Test.** `CsvIntegrity.RangesUnderOneHeaderAreRefusedAlsoWithoutTheirLastColumns`. `CsvIntegrity.RangesOfRelease04UnderOneHeaderAreRefused` is an expected failure.
