# A range of overlapping recordings dropped one of them

**Found by** independent model-run tests: `storage/range_of_overlapping_recordings_drops_one.py`.

**Symptom.** Inputs that are refused whole gave, with a range, only the one that started last.

**Cause.** The overlap was checked only after an input had been read to its end.

**Fix.** Each block is checked against the next input's start, and so is the end of each input that a range skips.

**Cost.** A skipped input that is compressed or of version 1 is read whole, unless the next is a part of the same run.

**Test.** `InputSequence.RangeOfOverlappingBinaryInputsIsRefused`, seen to fail without the fix. The script exits with 0 in 5 of 5 runs, and with
`--control`.
