# A review of the changed fault tests and checkers

[The feed rules](feed-rules.md) changed the specification, and with it many checks. Each promise that remains must be checked as strictly as at 27ef8a3.
This is an independent review of the differences up to e3fcc6d. Its verdicts are model-labelled.

## Weaker, and restored

None of these had hidden a fault of the product in the runs below.

| Check | What had weakened it | Now |
|---|---|---|
| The model check of a lapped reader | It checks its segment before the snapshot, and now reads the header once more there. That used up the six loads of the cursor, so the search ended before the snapshot. `id_index_overwritten` fell from 1,729 executions to 959, and its deviations in table entries from 380 to 38. Those in the index stayed at 64 | The cursor may be loaded 12 times in those races: 1,889 executions, and 380 deviations again. A test fails if it shrinks |
| The interleavings of an attached reader | The same read counts against the first 105 loads. From 100 to 105 is itself stricter | 210 loads, in the same run time |
| A reader may go back once for a generation that its host had | The permission never expired, although a snapshot of the same segment used to end it | It ends there again |
| One reset must be enough | Any reset with a low number was excused, also if the product had numbered it wrongly | Only after a step of a wall clock |
| Runs of messages without updates | At most 1,000, instead of 70,000 | The old lengths |
| Snapshots under constant faults | None in the last 2.5 s, so no check saw one there | Half of the runs load them. Each accepted one permits two epochs, and the other runs keep the fixed limit |
| P7 for a line that is 1 ms slower at a `max_age` of 3 ms | It counted as too late to supply a table with other ids | It is timely |

The stricter simulation has no violation in 1,500 seeds from 5,000 and 2,500 from 40,000, in 1,500 each with added resets and with added steps of wall clocks, and in 200 with snapshots under constant faults.
The deviations were counted by source line, in instrumented builds of both commits. Every other bounded race has at least its old number of executions.

## Weaker for a reason

| Change | Verdict |
|---|---|
| Handlers that state a loss at different positions; no merged tables; no restatements | They follow from rule 2 |
| Source clocks step only within their declaration, and a probed one never | Rule 3. Steps of the source's clock are also drawn less often, but steps of wall clocks are now drawn at all |
| A slower line of 1 ms instead of 2 or 4 ms, in six tests | The old delays exceed `max_age` or leave no margin. The standby still trails by several steps |
| A refused call before a session counts as a loss at its start; a standby discards a copied table after a differing message | They lower only what P7 requires to be valid. No value and no age is excused |
| Two epochs under constant faults if the table became more complete | Acceptable, but it does not require the late standby that justifies it |
| The regression seeds are gone | Their draws changed. The faults that they had found now rest on the sweeps, unless a scripted test has them |
| `RewindingStandby` expects a gap where it expected none | Not a reason: that is [the fault of a rewinding handler](feed-rules-process-tests.md#other-evidence), and the test must be inverted again with its fix |

## As strict, or stricter

- The simulation's ages use true times, with no allowance but the declared path delay. P9 and the state machines' invariants are new.
- The audit has lost three allowances for ages. The scenarios no longer excuse other readers for a fault of a forwarding host, and their C++ checker is unchanged.
- No existing scenario file changed, except for two descriptions. [The harness's corrections](harness-corrections.md) changed source times and the step of feed times.
  Scenarios on one machine declare a clock error of 0, so `deployed` does not measure the default, a probed clock.
- `tests/incidents`, `tests/node` and `tests/segment` kept their limits.
