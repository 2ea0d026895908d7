# The rotation fell back to direct sends, or kept stopped hosts

**Found by** independent model-run tests, in `distribution/`.

| Script | Symptom | Cause |
|---|---|---|
| `one_dead_forwarder_of_four_blinds_every_host.py` | With 4 forwarding hosts and 8 others, one kill made every reader blind without end | The rotation ended below four hosts, however many destinations the direct sends had |
| `direct_sends_saturate_publisher_link_after_outage.py` | After 1 s without the publisher's link, recovery took 2.4 to 3.7 s, with gaps | All hosts counted as silent, so the sender made 24 copies, behind which the probes waited |
| `new_epoch_sends_shards_to_hosts_known_to_be_down.py` | With 6 of 120 hosts running, readers were stale for 1 s after each handover | Silence was judged against the median host, which was stopped, and so were most reporters |

**Fix.**

- Two members are enough if there are more than four destinations.
- The sender also probes hosts directly: each forwarding host until its first answer in an epoch, and all hosts while no sample passes.
- Silence is measured on a clock that stands still while no host answers anything. Direct sends thus start only if the publisher reaches hosts that the forwarders do not.
- A host that has not answered in this epoch needs no comparison with the median, if enough others have. Reporters are chosen among those that have.

**Rejected.** Keeping the rotation whenever all forwarders are silent: if they have all stopped, the other hosts need the direct sends. Taking the exclusions from the standby's view of the last epoch: a first epoch has none.

**Cost.** One small datagram for each host at the start of an epoch, and up to 4,000 a second while no sample passes. With two members, each forwards the whole stream to every host.

**Test.** `FewForwarders.*`, `PublisherOutage.*` and `NewEpoch.*` in `tests/simulation/recovery_load_test.cpp`, and `MembershipTest.SilenceOfAllHostsKeepsTheRotation`.
`MembershipTest.SendsDirectlyWhileFewerThanFourHostsAnswer` stated the first bug as its rule. Two tests replace it, one for each threshold.
The outage's script recovers in 0.6 to 0.7 s without a gap, which also took [the fix of duplicate repairs](duplicate-repairs.md): with this one alone it was 0.7 to 1.4 s.
