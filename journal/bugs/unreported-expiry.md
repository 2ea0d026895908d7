# A fresh price expired without a callback

**Found by.** Independent model-run tests.

**How it showed.** The example strategy had 176 quotes resting 5 s after its receiver crashed. With `poll_pending`,
about one expiry in three had no status. Late updates could precede `kStale`.

**Cause.** Deadlines were tracked only while the reported status was live, but a snapshot and the updates that end a
stale period are fresh before that. A poll without events erased the recorded deadline. A poll that resumed after an
exception kept its old clock reading, and only the first deadline of a run of updates was checked.

**Fix.** `ExpiryMonitor` is armed whenever the program can have seen a fresh price, and only a status callback disarms
it. If `kLive` was not reported yet, that callback repeats the last status. Every poll records the state's deadline, a
resumed poll reads the clock, and every update's deadline is compared. Two options were rejected without a trial: making
nothing fresh before `kLive` breaks programs that quote in `on_snapshot`, and a belated `kLive` before the `kStale`
would be false.

**Tests.** `ExpiryReport.*`, and the seeded `OrderCancellationProperty.EveryExpiredOrInvalidPriceIsReported`. Each fails
on 95b4f1a.

**Changed tests.** The checkers forbade any repeated status. They now allow one only after a deadline that was later
than the last status, and do not restart the time to blind. Two tests that relied on an unreported expiry call `wait`
before their idle time.

tests/python/test_python_order_cancellation.py has the seeded property for C's two polls and Python's callbacks and batches, each with and without conflation.
15 of its 16 cases failed on 95b4f1a.

**Cost.** A program that neither polls nor waits for `max_age` always gets `kStale`. Each update has one more
comparison, and a subscriber that is not live reads the clock more often; neither was timed.
`cluster/late_update_is_delivered_while_live.py` was not rerun, because it needs the removed mirror of a standby;
`ExpiryReport.StalePrecedesALateUpdateThatFollowsFreshOnes` has its trigger.

| Script | Exit statuses after the fix | With `--control` |
|---|---|---|
| `clients/fresh_price_before_live_expires_unreported.py` | 0, 0, 0, 0, 0 | 0 |
| `clients/poll_pending_hides_expiry.py` | 0, 0, 0, 0, 0 | 0 |
| `guards/resumed_poll_delivers_late_updates_before_stale.py` | 0, 0, 0, 0, 0 | 0 |
