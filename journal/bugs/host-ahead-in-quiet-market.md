# A host that was ahead by a restatement stayed blind in a quiet market

**Found by** independent model-run tests: `cluster/host_ahead_stays_blind_in_quiet_market.py` and `cluster/handover_in_restatement_blinds_quiet_hosts.py`.

**Symptom.** The active handler restated just after a standby had continued the stream. While the feed had only heartbeats, each host with that restatement was blind.

**Cause.** A host that is ahead compares its updates with the new epoch's, and waited without a limit for sequences that the epoch did not reach.

**Fix.** It takes a snapshot if, three announcement intervals after its first status, the epoch has its feed position at a lower sequence.

**Test.** `RestatementFailover.HostThatIsAheadByARestatementRecoversInAQuietMarket` failed before. Each script exited with 0 in 5 of 5 runs, and with `--control`.

**Cost.** That host has a gap even if the new publisher's handler would have restated the same values later.
