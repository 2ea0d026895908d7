# A loss discarded the next session's restatement

**Found by** independent model-run tests: `feed2/loss_discards_next_session_restatement.py`.

**Symptom.** A volume of 0 was fresh for 500.

**Cause.** The [fix for early restatements](early-restatement.md) discarded all waiting ones at a loss.

**Fix.** It discards only those of the current session, unless [the loss may be the next one's](loss-misses-restatement.md), which then gets a feed gap too.

**Cost.** None.

**Test.** `EarlyRestatement.OfTheNextSessionOutlastsALossInThisOne` fails without the fix. The script exits with 0 in its one completed run, and with
`--control`.
