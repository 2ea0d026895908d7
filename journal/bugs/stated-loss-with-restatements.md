# The first fix of stated losses was incomplete

**Found by** independent model-run tests: `feed2/standby_rewind_repeats_forwarded_gap.py`, `feed2/one_definition_cancels_standby_restatement.py`, `feed2/standby_never_copies_restatement_after_loss.py`, `feed2/second_loss_at_same_sequence_is_ignored.py`, `feed2/loss_after_opening_restatement_is_hidden.py`, `feed2/standby_loss_dies_with_its_process.py`.

**Symptom.** The first three were regressions of [that fix](stated-loss.md), and left restated fields invalid. In the others, an old quote stayed fresh.

**Cause.** A forwarded gap had the sequence of its batch's end. Tables with equal gaps counted as equal. A loss was identified by its sequence alone,
sequence 1 was exempt, and a standby's last announcement could be lost.

**Fix.** A forwarded gap follows its own message. A standby compares definitions by instrument, and copies what the stream has restated.
A loss after a restatement at the same sequence has a nonce, and is not exempt at sequence 1. A standby's destructor repeats its loss until the stream has it.
A standby that crashes or stays cut off before any host has heard of its loss cannot report it.

**Test.** The five `RepeatedLoss` tests and `LinkedFeedTest.DestructorOfAStandbyWaitsUntilTheStreamHasItsLoss` failed before the fix. Each script exited with 0 in 5 of 5 runs, and once with `--control`.

**Cost.** That destructor can take 500 ms.
