# Two misnumbered heartbeats became a jump in an empty session

**Found by** simulation seed 930033290. It has not been shown on real processes.

**Symptom.** Readers got a feed position that never existed. The true feed was then behind it, so they had no price until a reset.

**Cause.** A jump takes 500 ms of heartbeats at one position, and nothing else. The publisher had another session's empty state, so it refused the true heartbeats at sequence 1
without noting them, and two equal outliers 750 ms apart sufficed.

**Fix.** A heartbeat at sequence 1 of that session starts the 500 ms again.

**Cost.** None.

**Test.** `OutlierHeartbeats.AreNoJumpWhileTheirSessionStatesThatItIsEmpty` fails without the fix. The seed passes.
