# A forwarded feed gap applied at its batch's end

**Found by** independent model-run tests: `feed2/standby_rewind_repeats_forwarded_gap.py`.

**Symptom.** A standby that rewound over an old `kFeedGap` made every reader lose every field.

**Cause.** The loss got the sequence of the batch's end, which differs between handlers.

**Fix.** Such a batch is admitted update by update.

**Cost.** One more pass over each batch's kinds, which was not measured.

**Test.** `StatedInvalidation.FeedGapInsideABatchAppliesAtItsOwnSequence` fails without the fix. The script exits with 0 in its one completed run, and
with `--control`.
