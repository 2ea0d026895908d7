# A failover of an unsequenced, file or generator feed gave wrong fresh values

**Found by:** independent model-run tests.

## How it showed

| Script in `failover/` | Symptom |
|---|---|
| `unsequenced_missed_trade_is_masked.py` | A fresh volume of 500 instead of 600 |
| `unsequenced_restart_displaces_ready_standby.py`, `unsequenced_restart_after_gap_takes_over.py`, `unsequenced_standby_restart_in_partition.py` | A fresh volume of 10 instead of 1,010, and a lost halt |
| `unsequenced_handover_goes_back.py`, `paused_publisher_freezes_later_standby.py` | Fresh quotes and volumes went back |
| `unsequenced_standby_unready_after_gap.py` | The standby was never ready again |
| `false_failover_at_session_change.py` | A takeover without a fault |

## Cause

A standby compared its table with its host's segment, and started without a feed gap if it seemed to lack nothing. Content cannot show
that: later trades hide a missed one, a restarted handler skipped the comparison, and the segment was frozen while the stream went on.
The election also compared feed sequences of different sessions.

## Fix

- The comparison of tables is deleted. Once another session has published an update, an unsequenced standby's table gets a feed gap. It
  keeps only what its own feed has stated, so no sum of trades and no default status.
- A host refuses an unsequenced table without that gap, and tells its publisher. That covers a standby that rebooted in a partition.
- A file or the generator starts at its beginning, so its table is exact and needs no gap.
- A standby waits until its feed has reached the stream's source time, and follows the stream meanwhile.
- No standby is more complete than a stream of another session.

## Tests

`ParallelSessions` and `SessionChange` in `tests/simulation/parallel_session_test.cpp`. The seven new tests failed before the fix.
Two older tests expected a volume that the feed had never stated; their feeds now have a status and a trade summary, and their assertions are unchanged.
A third now marks its session as a replay.

Each script exited with 0 in 5 of 5 runs, and once with `--control`.
This fix had [regressions](private-session-order.md).

## Cost

- After a failover of an unsequenced feed, a volume is valid only if the standby has had a trade summary since it joined the stream, and an
  instrument is fresh only if the feed has stated its status.
- A standby whose feed is slower than a busy stream serves no handover. It takes over when the active publisher has stopped.
- A standby with a private session no longer takes over to repair the active publisher's feed gap.
