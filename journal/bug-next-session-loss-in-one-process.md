# A loss in the next session ended with its handler

**Found by** independent model-run tests: `cluster/next_session_loss_dies_with_handler.py`.

**Symptom.** Two handlers restated the next session, and one stated a loss and crashed before that session's first message. The bid from before the loss, and a volume of 0, were fresh.

**Cause.** Only the stating process [counted the loss for the next session](bug-loss-misses-restatement.md). The other learned of it in the current session, and kept its waiting restatement.

**Fix.** A publisher applies the same rule to another handler's loss, unless its own feed has passed that loss's sequence. An earlier loss can be hours old when a restarted publisher learns of it.
So a loss of a handler that also lacks the last messages of the current session still reaches the next one only through that handler.

**Cost.** If a loss belongs to the end of a session, and reaches the other publisher only after its handler has restated the next one, that session starts with a feed gap.

**Test.** `NextSessionLoss.OutlastsItsHandler` fails without the fix, for both roles. The script exits with 0 in 5 of 5 runs, and with `--control`.
