# A failover in a quiet market needed two heartbeats

**Found by** independent model-run tests: `failover/quiet_market_failover_needs_two_heartbeats.py`.

**Symptom.** With one heartbeat a second, the takeover took 1.1 s, and readers were stale for 0.8 s.

**Cause.** The first heartbeat never counted as silence, because the stream might have carried it already.

**Fix.** The stream's last progress is matched to the nearest arrival of the standby's own feed. A later arrival counts at once, if it follows that
progress by two election timeouts beyond its excess delay.

The first version also applied to unsequenced feeds. Independent model-run tests showed that heartbeats with different phases then caused a takeover
and a feed gap (`failover2/heartbeat_phase_causes_takeover.py`), so private sessions still need two heartbeats.

**Cost.** If only the standby gets a sparse heartbeat, or gets it first by over half of `takeover_timeout`, it takes over without a gap. A takeover
still waits for the next heartbeat.

**Test.** `QuietMarket.StandbyTakesOverAtTheFirstHeartbeatAfterACrash` fails without the fix, and
`QuietUnsequencedFeeds.HeartbeatsWithDifferentPhasesCauseNoTakeover` with its first version. With that version, the first script exited with 0 in 5 of
5 runs, and with `--control`. The second exits with 0 in one run.
