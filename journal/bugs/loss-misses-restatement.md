# A stated loss missed four kinds of restatement

**Found by** independent model-run tests of [the counts of losses](restatement-undoes-loss.md), in `standby/`. In each, a quote from before `publish_feed_gap()` was fresh after it.

| Script | Cause | Fix | Test that failed before |
|---|---|---|---|
| `loss_at_sequence_one_keeps_old_quote.py` | A loss at sequence 1 invalidated only volumes and default statuses, as if no update could precede it | Not for a sequenced table that was restated there, or copied | `StandbyState.LossAtSequenceOne*` |
| `loss_misses_next_session_restatement.py` | The loss went to the old session, while the next one's restatement waited | If the next session has had a heartbeat or a restatement since the last message, it loses that restatement and starts with a stated loss | `NextSession.*GetsALoss*` |
| `waiting_restatement_undoes_other_loss.py` | Only a handler's own loss discarded its waiting restatements | Every new loss discards those up to its sequence | `RepeatedLoss.OfTheOtherHandler*` |
| `restarted_handler_loss_is_dropped.py` | A new process took an old loss for one that it shared | It shares none that it knew at its start, or before its first message of a session that is under way | `RepeatedLoss.OfARestartedHandler*` |

Each script exited with 0 in 5 of 5 runs, and with `--control`.

The simulation recorded a loss only in the session that the publisher had entered, so in seed 7700763 (`--with rewinds`) it required fields that the second fix invalidates. It now records
that loss in the feed's current session too. As before, a loss counts only if the stream has it. [A review](../loosened-checks.md#fifth-review) found that change of the simulation looser, and it was undone.

**Regressions.** The first and the last fix were too wide at first, and left readers without a price: `publisher/rewind_after_loss_at_one_has_no_price.py` and `publisher/slower_standby_repeats_shared_loss.py`.
`StandbyState.LossAtSequenceOneKeeps*` and `RepeatedLoss.ThatASlowerStandbySharesBefore*` failed before they were narrowed.

The second fix needed a heartbeat at first (`publisher/loss_without_heartbeat_keeps_next_restatement.py`; `NextSession.GetsALossThatIsStatedBeforeItsFirstHeartbeat` failed).
`EarlyRestatement.OfTheNextSessionOutlastsALossInThisOne` required the old bid for those calls. It now has a message of the old session before the loss, which shows whose loss that is.

**Cost.** If two handlers that started from snapshots state one loss before either has had a message, that is two gaps, and the later restatement can take a takeover.
