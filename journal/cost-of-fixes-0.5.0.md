# What the fixes of 0.5.0 cost

`clients_drain_cost` and `scripts/with-hosts 3 drain_bench` ran alternately at c74142a4, before the fixes, and at 42ed60ae, three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores.
The table has the median of the three runs, and their range.

| Measure | Unit | Before | Range | After | Range |
|---|---|---|---|---|---|
| A C++ subscriber's update | ns | 12.7 | 12.3 to 13.1 | 14.0 | 11.6 to 14.2 |
| The same in spans | ns | 13.7 | 13.2 to 14.1 | 13.4 | 11.6 to 15.0 |
| A conflated change | ns | 24.0 | 22.6 to 25.2 | 23.6 | 20.7 to 24.3 |
| A C subscriber's update | ns | 17.4 | 17.1 to 19.1 | 18.0 | 16.6 to 18.3 |
| A publisher's drain rate | M/s | 20.8 | 18.5 to 21.1 | 20.4 | 19.4 to 21.2 |
| A standby's | M/s | 23.6 | 23.5 to 24.3 | 23.9 | 21.7 to 24.3 |
| A receiver's | M/s | 26.9 | 24.9 to 27.2 | 26.1 | 25.5 to 26.7 |

The ranges overlap in every row, although the first row's median is 10% higher. The fixes were not timed one by one. Latency at the design load, Python's batches and the sender's two further clock readings were not measured.

Each [bug's entry](bugs/README.md) has its cost in availability. The largest:

- A lost repair request of over 4 kB takes one more round trip.
- With `feed.max_clock_error`, a step back of the sender's wall clock makes readers stale for its size.
- With `updates_only`, a rename is a gap up to the host's newest update, unless `replay_until_lapped` is set.
- Readers of Python's batches, and the combined status of several partitions, are stale while an event is open.
- A linked handler that restarts in a quiet market without its state cannot take over until the next message.
- The wire and segment formats are 7, so the upgrade stops every daemon.
