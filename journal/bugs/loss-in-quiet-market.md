# A loss or a reset in a quiet market blinded readers

**Found by** independent model-run tests: `cluster/feed_loss_before_quiet_period_blinds_readers.py`,
`cluster/k16_reset_in_quiet_market_blinds_readers.py`.

**Symptom.** Readers were blind until the feed's next update.

**Cause.** A heartbeat ahead of the position was always ignored.

**Fix.** The live feed follows heartbeats that name one position for 500 ms, while nothing else is admitted. They may skip at most 65,536 updates, or
any number if there is no state.

**Cost.** A sender that misnumbers every heartbeat for that long causes a feed gap, and can need a reset.

**Test.** `test_loss_before_a_quiet_period_is_a_feed_gap` and `test_reset_in_a_quiet_market_leaves_readers_live` fail without the fix. Each script
exits with 0 in 5 of 5 runs, and with `--control`.

**Linked handlers.** One may be repairing or rewinding, and its heartbeats are then the same calls as after a loss that it has given up. So they skip
a hole only after `publish_feed_gap()` or a restatement, and start the state only at its position before the reset. `QuietLinkedFeed.*` has both.

**Replaced tests.** `test_lost_state_in_a_quiet_feed_is_counted` waited for the blindness, and then sent an update. It now expects the same gap
without one.
