# A change of the partitions blinded a subscriber with a recording, and hid lost instruments of a prefix

**Found by** independent model-run tests: `operators-subscriber_with_recording_never_follows_partitions.py`, `connectors-prefix-change-unlisted-after-new-partitions.py`.

| Symptom | Cause | Fix |
|---|---|---|
| A subscriber that had replayed a recording stayed blind | The refusal of several partitions tested the option | It applies only until the replay has ended |
| Instruments of a prefix that the new session lacked were neither listed nor reported as changes | A new partition followed a prefix's handle only once its symbol was defined | It follows every such handle from the start, as one partition does |

**Tests.** `Partitions.SubscriberThatHasReplayedARecordingOutlivesAChangeOfTheRule` and `PrefixedInstrumentThatAChangeOfTheRuleUndefinesIsListed`. The fixes have no cost.
