# Two handlers' losses void each other's restatements (open)

**Found by** independent model-run tests: `election/second_loss_voids_both_restatements.py`.

**Symptom.** Both handlers have restated at one feed sequence. Each then states a loss there and restates. No price is fresh until the next restatement.
No wrong value is fresh.

**Cause.** Each publisher takes the other's [repeated loss](bug-restatement-undoes-loss.md) for a new one, which voids its own restatement.

**Open.** No fix was tried. Publishers could count their losses at each sequence, and take equal counts for one loss.

**Test.** Expected to fail: `RepeatedLoss.OfBothHandlersKeepsTheirLaterRestatements`.
