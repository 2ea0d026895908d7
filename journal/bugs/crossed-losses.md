# Two handlers' losses voided each other's restatements

**Found by** independent model-run tests: `election/second_loss_voids_both_restatements.py`. It was a regression of the first fix of [repeated losses](restatement-undoes-loss.md).

**Symptom.** Both handlers had restated at one feed sequence. Each then stated a loss there and restated. No price was fresh until the next restatement.

**Cause.** Each publisher took the other's nonce for a new loss, which voided its own restatement.

**Fix.** Losses have [counts](restatement-undoes-loss.md) in one total order. Two concurrent ones have the same count, and otherwise the restatement after the higher one stays.

**Test.** `RepeatedLoss.OfBothHandlersKeepsTheirLaterRestatements` and `ThatASlowerStandbySharesIsOneGap` failed before. The script exited with 1 in 6 of 8 runs
before the fix, and with 0 in 5 of 5 after it and with `--control`.

**Cost.** None beyond that of the counts.
