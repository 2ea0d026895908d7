# A standby that was one message ahead replaced a repaired stream

**Found by** independent model-run tests: `cluster/rewound_standby_costs_all_hosts_a_gap.py`.

**Symptom.** After a standby restarted and rewound, every host got an `epoch_change` gap, although refreshes had repaired the stream's feed gap.

**Cause.** It compared the two tables at different feed positions. A first trade that the stream had yet to get counted as a field that it lacked.

**Fix.** The fields that the standby's messages beyond the stream's position state do not count.

**Test.** `RestatementFailover.StandbyThatIsAheadByAFirstTradeDoesNotReplaceARefreshedStream` failed before. The script exited with 0 in 5 of 5 runs,
and once with `--control`.

**Cost.** One byte for each instrument, and one pass over those messages at each comparison.
