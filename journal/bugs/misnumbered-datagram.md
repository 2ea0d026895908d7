# One misnumbered datagram blinded readers

**Found by** independent model-run tests: `cluster/k13_misnumbered_datagram_blinds_readers.py`.

**Symptom.** After a datagram whose sequence was 1,000,000 too high, readers had a feed conflict until `furlong reset-feed`.

**Cause.** The position followed it, and the true feed then had lower sequences with later times.

**Fix.** Admission holds a call that is over 65,536 ahead of both its own position and the stream's. The feed's next call decides: one that follows it
publishes it, and one with a lower sequence and a later time refuses it, with a feed gap. Nothing keeps a price fresh meanwhile.

A loss that is stated during the hold is stated again after the held call, and a `Publisher`'s destructor publishes that call. The fix first lacked that,
so the held price was fresh after the loss (`publisher/held_jump_outlives_stated_loss.py`; `AmbiguousFeed.LossAfterAHeldJumpInvalidatesItsUpdates`). Letting
the loss confirm the jump brought the conflict back (`publisher/loss_publishes_misnumbered_message.py`; `LossDoesNotConfirmAMisnumberedMessage`). A standby that holds
the same call repeats the stream's loss too (`publisher/crash_forgets_loss_after_held_jump.py`; `AnotherHandlersLossDuringTheHold*`).

**Cost.** The gap of such a jump, and its first call, wait for the next message or heartbeat.

**Open.** A smaller error, two misnumbered calls in a row, or a wrong first message is followed, and still needs the reset. Each is the same history as
a true loss followed by a restart under the same session start. Holding every jump was tried: it passed 300 simulation seeds, but failed at least three tests of true
losses. Each ordinary loss would wait for another call, and superseded prices would stay valid until then, for the sake of a faulty sender. No number of held calls suffices
for a longer run of errors. `AmbiguousFeed.TrueFeedContinuesAfterASlightlyMisnumberedMessage`, `TrueFeedContinuesAfterTwoMisnumberedMessages` and `MisnumberedFirstMessage.*` are expected to fail.

**Test.** `AmbiguousFeed.TrueFeedContinuesAfterAMisnumberedMessage` was an expected failure. `MisnumberedMessageIsAFeedGapAndIsNotPublished` and
`TrueJumpKeepsNothingFreshAndLosesNoMessage` are new. The script exits with 0 in 5 of 5 runs, and with `--control`.
