# Messages without updates misled the election

**Found by** independent model-run tests: `failover/lost_empty_message_invalidates_state.py`, `failover/false_failover_after_standby_snapshot_start.py`, `cluster/lossy_standby_takes_over_and_invalidates_prices.py`, `cluster/crash_in_first_batch_loses_it_silently.py`.

**Symptom.** A lost message without updates invalidated every price or caused a takeover. After a crash inside a session's first call, a wrong volume was fresh.

**Cause.** A feed position meant both the last message and the last update. A feed mark bridged the two, and could call unwritten updates empty.

**Fix.** Every message takes a slot, so there is one position.

**Test.** Both `EmptyMessages` tests and `StandbyState.DoesNotContinueASegmentWhoseWriterDiedInsideACall` failed before the fix. Each script exited with 0 in 5 of 5 runs, and once with `--control`.

**Cost.** Empty messages use the ring, the retained feed and the network, so their limits count messages. Speed was not measured.
`LongRunOfMessagesWithoutUpdatesCostsNoGap` now polls its reader after each 1,000 messages, with the same assertions.

**Open.** A subscriber that over a ring of such messages laps gets a `lapped` gap although it lost no update, if it has a filter or `updates_only`. One of every instrument gets none.
`Recovery.LapOfOnlyMessagesWithoutUpdatesIsNoGapForAFilteredSubscriber` is the expected failure.
