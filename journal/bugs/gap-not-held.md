# The active publisher's loss was published although the standby had the messages

**Found by** independent model-run tests: `failover/repeated_feed_loss_at_active_is_not_held.py`, `cluster/lost_first_datagram_is_not_held.py`.

**Symptom.** Readers got a feed gap at the third loss within 200 ms, or at the loss of a session's first datagram.

**Cause.** A hold that a standby had resolved still suppressed the next one. A session's start was never held.

**Fix.** A step-down ends the suppression, and a session that starts after sequence 1 is held like a gap.

**Test.** `HeldGap.EachLossOfTheActivePublisherIsHandedOver` and `HeldSessionStart` failed before the fix. Each script exited with 0 in 5 of 5 runs, and once with `--control`.

**Cost.** If no standby has the first messages either, the session starts 10 to 50 ms later.
