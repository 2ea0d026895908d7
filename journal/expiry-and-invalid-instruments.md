# A price that expires in a callback, and one invalid instrument

## Expiry

**Problem.** The documented strategy skips a change that is not fresh, and cancels its orders in `on_status`. When one callback took 1.5 times
`max_age`, a filtered subscriber's next poll scanned to the newest heartbeat and found itself live. No status and no change followed, so the
old order stayed. `on_update` and Python's batches had the same fault.

| Option | Result |
|---|---|
| Read the clock after each `on_update` | Exact, but a reading takes 35 ns and an update 12 |
| Compare at the start of the next poll only | A newer record of the same poll hides the expiry |
| **Keep the earliest delivered deadline, and read the clock before delivering one that is `max_age` / 16 later** | Never misses an expiry, and reports it at most that much early |

A conflating subscriber reads the clock after each callback anyway, so it also knows which change expired, and repeats it once it is live.

## Bounded polls

`request_change` from `on_change` made a poll endless, and a time limit does not help in a backtest, whose clock stands still during a poll.
A limit on the calls in one poll would still leave `has_work()` true forever. The rule is instead that a repetition needs newer data: a *round* lasts
while the subscriber's deadline is unchanged, and an instrument that was reported in this round waits for the next one that is live.

## One invalid instrument

A Python batch had one deadline, the minimum over its rows, so one invalid instrument made every batch stale. Leaving such rows out of the
minimum would let `is_fresh()` vouch for their prices, and dropping them would skip sequences. They now appear as invalidations, and
`unmasked_updates` has their values.

In C++, one feed gap or invalid instrument made the subscriber apply each update before its callback, until the session ended. A bit for each handle now says
whether it lacks its definition or status. Only a definition, a status or an invalidation can change that bit, so only those are applied early.
