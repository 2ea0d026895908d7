# A standby's restatement undid a later stated loss

**Found by** independent model-run tests: `publisher/standby_restatement_undoes_stated_loss.py`, `publisher/restated_field_undoes_repeated_loss.py`
and, with the roles exchanged, `election/standby_repeated_loss_is_ignored.py`.

**Symptom.** The standby's handler restated an instrument, and the active handler stated a loss before the next message. After a takeover, the bid from
before that loss was fresh. [Merging restatements](bug-unmerged-restatements.md) had made that possible without a crash.

**Cause.** The restatement and the loss had one feed sequence, and the standby took the restatement for the later one. A second loss at that sequence
was merged into the first, so the standby never learned of it.

**Fix.** When a standby learns of a loss, it drops what it has already restated at that sequence, from its retained feed and its table. Any
handler's second loss at one sequence is reported to the other publishers with a nonce.

**Test.** The three `LossAfterTheStandbysRestatement` tests and `RepeatedLoss.OfTheStandbyInvalidatesTheActiveHandlersRestatement` failed before.
Each script exited with 0 in 5 of 5 runs, and with `--control`.

**Open.** That report is one datagram, and its loss still hides the repeat. A gap record for each repeat was tried, but a series of losses must be one
gap. Expected to fail: `LossAfterTheStandbysRestatement.IsNotUndoneIfTheReportOfItsRepeatIsLost`.

**Cost.** One datagram to each other publisher for each repeated `publish_feed_gap()`. A restatement that was later than the loss,
but earlier than its report, is dropped too.
