# Three components each chose the live feed's session

**Found by** an independent model-run test: both `idle_second_sender_*.py`, `connectors/superseded_sender_takes_clock_probes.py`, `connectors/end_session_discards_repair_history.py`,
`publishers/first_loss_after_quiet_restart_is_not_repaired.py`, `clocks/slow_wall_clock_disables_line_arbitration.py`, and a run in which the faster line had no return path.

**Symptom.** A loss that the sender could repair was a feed gap, or readers stayed blind without a clock bound. It took a spare sender, a superseded one, `end_session()`, a restart in a quiet market, or a slow wall clock.

**Cause.** The repair client served the latest session start that it had heard of, even an empty one. The prober kept the source of each line's last new datagram. The arbiter asked the wall clock whether a
session was possible, and learned a position only from updates. The sender's history had one session. The admission disagreed with each of them.

**Fix.** Only the admission chooses.

- `SessionRepair` has one session's senders, request and timeouts, and the client has four. A session that the admission ignores is not repaired, so its holes take no space in the hold.
- The prober probes every endpoint of the last second, from every verified datagram, repeats included.
- `LineArbiter::confirm_message` follows each accepted message and heartbeat. The arbiter then orders that session from there, and neither it nor the client gives its entry to another.
- The history keeps the previous session that had updates.

Two leads were in the same code. A line that is dead is not asked once the other has refused, which had delayed each `report_feed_gap()` by 500 ms. A request that cannot be sent counts as a timeout, and ends the hole
if no line is left. Before, the next datagram restored the sender, and a steady feed could be held without end.

**Test.** `FeedRepair.IdleAndSupersededSendersChangeNeitherTheUpdatesNorTheirDelay` runs each seed with and without up to eight other senders. The single cases are `FeedRepair.FirstLossAfterAnAcceptedHeartbeat*`,
`FeedRepairTest.LastUpdatesOfASession*`, `DeadLine*`, `HoleEnds*`, `LineArbiterTest.OrdersAnAdmittedSession*`, `UdpSourceTest.ProbesASenderWhose*` and `ProbesALineThatHasOnlyRepeats`. The simulation's handlers confirm their messages too.

**Cost.** Each other sender gets 100 probes a second on each line. A datagram takes three searches of at most 16 entries.

**Options that lost.** Repairing only the admission's session cannot repair the first datagram of the next one. Giving the arbiter the admission's position needs a lock in a standby, and a racing helper can be ahead of the arbiter.
Holding a new session's updates until the old one is repaired would let a dead sender delay its successor by 500 ms. So a loss that the next session's first update overtakes is part of that epoch change's gap.
