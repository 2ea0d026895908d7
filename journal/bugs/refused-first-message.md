# A refused first message was no feed gap

**Found by** independent model-run tests: `connectors/refused_first_message_is_no_feed_gap.py`.

**Symptom.** With a feed that is numbered from 0, a volume of 10 was fresh for 510.

**Cause.** A refusal was a gap only in the session that had been entered.

**Fix.** Admission remembers the refused call's session, and applies the gap on entering it.

**Cost.** None.

**Test.** `EarlyLoss.RefusedFirstMessageOfAnySessionIsAFeedGap` fails without the fix. The script exits with 0 in 5 of 5 runs, and with `--control`.
