# A standby took over for fields that the stream already had

**Found by** simulation seed 910084425. It has not been shown on real processes.

**Symptom.** Two standbys took over one after the other, and neither had a field to add. Readers had no gap.

**Cause.** A standby compares its table with the stream's every 100 ms. If something else delayed its takeover, it acted on the last result, although the active handler had restated those fields since.

**Fix.** It compares the tables again before such a takeover.

**Cost.** One more read of both tables at that takeover.

**Test.** `NeedlessTakeover.FieldThatTheStreamGotSinceTheLastComparisonCausesNone` fails without the fix. The seed passes.
