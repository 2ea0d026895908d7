# A loss in the next session ended with its handler

**Found by** independent model-run tests: `cluster/next_session_loss_dies_with_handler.py`.

**Symptom.** Two handlers restated the next session, and one stated a loss and crashed before that session's first message. The bid from before the loss, and a volume of 0, were fresh.

**Cause.** Only the stating process [counted the loss for the next session](loss-misses-restatement.md). The other learned of it in the current session, and kept its waiting restatement.

**Fix.** At another handler's loss, a publisher discards that restatement, and enters the next session with a feed gap of its own, which the other's table can fill. It does not if its own feed has passed that loss's sequence. An earlier loss can be hours old when a restarted publisher learns of it.
So a loss of a handler that also lacks the last messages of the current session still reaches the next one only through that handler.

**Cost.** If a loss belongs to the end of a session, but reaches the other publisher after its handler has restated the next one, only the stating handler has that session's opening.

**Regression.** The first version stated the loss again in the next session. That invalidated the other handler's later restatement too, after an ordinary reconnection
(`clock/other_handlers_earlier_loss_discards_next_session.py`, found by independent model-run tests; `NextSessionLoss.ExcludesOneWhoseHandlerHadNotHeardOfThatSession`).

**Test.** `NextSessionLoss.OutlastsItsHandler` fails without the fix, for both roles. The script exits with 0 in 5 of 5 runs, and with `--control`. The regression's does in 9 of 9, over its four forms.

## Open

Independent model-run tests found three more cases, which are older than this fix. Each has an expected failure.

| Script | Result | Cause | Test |
|---|---|---|---|
| `clock/loss_in_next_session_dies_with_standby.py` | **A price from before the loss is fresh** | The stating handler has entered the next session, and crashes before the other does. A publisher ignores the loss of a session that it has not entered. No fix was tried | `OpenNextSessionLoss.OfAHandlerThatEnteredItFirst*` |
| `standby/third_publisher_fills_next_session_loss.py` | **The same** | A third publisher is cut off until the stating one has crashed, and its table fills the second one's gap | `OpenNextSessionLossOfThree.*` |
| `standby/postponed_loss_voids_later_restatement.py` | No price | The stating handler repeats the loss when it enters the session, which voids the other's restatement from after the loss | `OpenNextSessionLoss.VoidsNoRestatement*` |

The first version of the fix passed the last two scripts, but invalidated a whole opening without any fault. A fix for all needs an announcement that names the next session, from the moment of the loss.

One case is a cost of the fix. If the stating handler never restates the next session, readers lose the other handler's restatement, even one from after the loss (`clock/load/next_session_cases.py`). They are told of it, so
the fix stays. Both `OpenNextSessionLoss.OfAHandlerThatNeverRestates*` tests are expected to fail.

**Closed** by [rule 2](../feed-rules.md): only numbered messages and whole snapshots change a stream.
