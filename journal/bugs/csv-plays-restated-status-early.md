# A CSV plays a lost and restated status early

**Found by** independent model-run tests: the fuzzer `files/load/fuzz_lossy_feed.py`, in about a tenth of its seeds. 0.3.0 has it too.

**Symptom.** A recorded feed loses a halt, and its refresh cycle restates it. The recording's CSV has the halt from the row before the feed gap on, which can be long before it happened.

**Cause.** A CSV has source times and no scheduled times. A feed gap has no source time, and a refresh gives a status the time of the quote.

**Why it stayed open.** The recording has no source time of that status either. Its scheduled time is on another clock, and a conversion between the two [was wrong twice](csv-start-before-refresh.md) for a range's start.
A column of scheduled times would be a new format. No fix was tried. The recording itself, and a binary file of it, are right.

**Test.** `CsvSchedule.StatusThatWasLostAndRestatedDoesNotPlayEarly`, expected to fail.

**Resolution.** The CSV has [the column `scheduled_time_ns`](../csv-exports.md), and the test passes.
