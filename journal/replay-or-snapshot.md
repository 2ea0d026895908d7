# Replay or snapshot, as lag grows

A reader that is behind but not lapped can replay the ring, or report a gap and copy the table. Replay loses nothing and
takes time in proportion to the lag. A snapshot takes constant time and loses the individual updates.

One reader of 40,000 instruments at 10M/s sleeps repeatedly. The time is from waking to live, in ms, as the median and range
of three runs' p50, at 635bcdb on a quiet 32-vCPU AMD EPYC guest. The callback reads the clock for each update, so
replay costs about 45 ns an update.

    bench/local/compare --columns recovery_p50_ns "furlong --replay-until-lapped" "furlong --max-lag-us 1000" \
        -- --readers 1 --stalled-readers 1 --stall-ms LAG --seconds 0.4

| Lag, ms | Replay | Snapshot |
|---|---|---|
| 2 | 1.6 (1.6-1.6) | 1.9 (1.3-2.0) |
| 5 | 4.1 (4.0-4.1) | 1.5 (1.3-1.6) |
| 20 | 13.5 (11.9-15.5) | 1.9 (1.9-2.0) |
| 45 | 15 (12-24) | 1.7 (1.6-1.7) |

On time alone the snapshot wins from about 2 ms of lag, or 20,000 updates: half the number of instruments. The default
`max_lag_ns` is nevertheless 50 ms. Virtual machines deschedule a healthy reader for up to 13 ms, and a limit below that would
turn each such stall into lost trades for a program that did nothing wrong. It is told that it is stale during the replay,
so the cost is time and never a wrong price. A program that needs only the latest state should set 2 ms.

Three rules keep the choice from going wrong:

| Rule | Without it |
|---|---|
| A backlog of 8,192 records or fewer is replayed whatever its age | At a low rate, a pause would cost a gap for a few updates that replay in microseconds |
| The time that the last snapshot and its callback took is allowed on top of `max_lag_ns` (bab6c3d) | With 1.5M instruments that time was 170 ms, so each snapshot ended too late and the reader stayed blind |
| Live needs an empty backlog or half of `max_age` to spare (1557bde) | A barely fresh reader became stale during its own `on_status` callback, at every poll, and never gained |

## The snapshot's own time

A lapped reader, from waking to live (`--stall-ms 120 --ring-slots 1048576`):

| Change | Before, ms | After, ms |
|---|---|---|
| Entries copied by word pairs, symbols compared inline (6b41881) | 2.82 (1.84-3.21) | 1.82 (1.80-1.98) |
| The segment in [huge pages](huge-pages.md) (3721bb2) | 2.16 (2.03-2.75) | 1.90 (1.74-2.03) |
