# A standby's restatement undid a later stated loss

**Found by** independent model-run tests: `publisher/standby_restatement_undoes_stated_loss.py`, `publisher/restated_field_undoes_repeated_loss.py`
and, with the roles exchanged, `election/standby_repeated_loss_is_ignored.py`.

**Symptom.** The standby's handler restated an instrument, and the active handler stated a loss before the next message. After a takeover, the bid from
before that loss was fresh. [Merging restatements](unmerged-restatements.md) had made that possible without a crash.

**Cause.** A loss was identified by its feed sequence alone, which does not order it and a restatement there. A first fix reported each repeat with a nonce, in
one datagram. It failed if that was lost or its receiver crashed, ignored a standby's first loss after the active handler's, and caused [crossed losses](crossed-losses.md).

**Fix.** A loss is a sequence and a count (`StatedLoss`), which gap records, snapshots and statuses carry. It is state: a standby repeats it until the stream has it, no
publisher continues or copies a stream without it, and a host refuses such a table. A publisher that learns of a higher count drops every restatement at that sequence.
A handler's loss gets a count above all that its publisher knows, unless it can be the one that another handler has just stated.

**Limit.** Two handlers' losses at one sequence are one if the second publisher has yet to learn of the first, learned of it less than 50 ms ago, or is behind the
stream. Nothing tells them from one upstream loss, and the first handler has then restated after a loss of its own.

**Test.** These failed before the counts: `LossAfterTheStandbysRestatement.IsNotUndoneIfTheReportOfItsRepeatIsLost`, `IsNotUndoneIfOnlyAPlainHostHasItsRepeat` and
`IsNotUndoneIfItEndsASeriesWhoseReportsAreLost`; `RepeatedLoss.FirstLossOfTheStandby*`, `OfTheStandbyOutlasts*` and `*OpeningRestatement` of the standby. Each script exited with 0 in 5 of 5 runs, and with `--control`.

**Cost.** A status has 8 more bytes. With several publishers, a series of `publish_feed_gap()` calls without an update between them is two gaps, or one for each call if they are over
50 ms apart. In a quiet market, a standby that states a shared loss over 50 ms late causes a second gap, and its own restatement is fresh about 0.3 s later.
