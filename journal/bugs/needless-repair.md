# A preempted writer was made to compare its whole table

**Found by** reading the code, while profiling [the cost of the fixes](../cost-of-fixes.md). The profile did not show it.

**Symptom.** A writer that was off its CPU inside a table entry during a check then read both copies of every entry, and published nothing meanwhile.

**Cause.** `SegmentScrubber` could not tell that from a damaged version, and asked for a repair of everything.

**Fix.** It names the entry, and the writer repairs only if that entry is still unreadable on its own thread.

**Cost.** None.

**Test.** `SegmentScrubbing.WriterThatWasPreemptedInAnEntryReadsNoOtherEntry`, seen to fail with an unconditional repair.
