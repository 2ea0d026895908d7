# A wrong wall clock made an earlier reset look new

**Found by** simulation seed 950043083. Seeds 961001413, 961002337, 961002774, 961009823 and 963007813 then showed related faults, with
`--with wall_clock_steps,reused_session,wrong_session,late_feed,old_session --without unsequenced_feed`. None has been shown on real processes.

**Symptom.** Some time after `furlong reset-feed`, and without another one, a reader got a trade twice (first seed), or an older price as fresh (the others).
Each takes a lost segment, a wall clock that is wrong by more than the time since the reset, and a feed that is late, repeats messages or has two sessions.

**Cause.** [The shared order](past-reset-repeats.md) compares a reset's time with a state's. Two places also used their own wall clock, to recover from a state that is dated in the future.

1. A publisher that had lost its segment heard of the old reset only when it was active again. Its wall clock had stepped back, so its session seemed to precede the reset, and it installed an empty table.
   Other hosts refuse such a state, but its own readers trust their segment. A slower line's copies then started the session again at an earlier sequence.
2. A reader accepted any state whose reset was later than its attachment to the segment, by its own wall clock. With that clock behind, an old reset qualified.
3. A reset that a clock in the future had dated returned to a publisher that had lost it, and outranked a later one (963007813).

**Fix.**

1. An active publisher discards its state only if the reset voids its segment in the shared order. Otherwise it dates that state no earlier than the reset. A standby still uses its wall clock, because it cannot take over below its segment.
2. The reset must also void a state that the reader saw in the new segment, which no clock of the reader decides.
3. A reader remembers the last 16 resets that it has followed, and none of them voids its state again. If one is dated after that state, it checks the order within a segment too.

**Cost.** Two cases with a state that is dated in the future now need a second reset: the first one was given on a host that had never heard of the active publisher's epoch,
or it preceded every state that the reader saw in its new segment. Of 8,000 seeds with the faults above, 8 need a second reset, and two of those did not before. Of 49,500 ordinary seeds, 971004985 is known to, and is an expected failure in `OpenSeeds`.
A reader without a snapshot reads its segment's state every 10 ms.

**Open.** A publisher without a segment cannot tell an old reset that is dated after its state from a new one on another host, so it still discards that state. A reader that has never seen that reset follows it as a new one.
`LateResetDatedInTheFuture.TakesNoPriceBack` is expected to fail: the reset is dated an hour ahead, the faster line fails, and a line that is 600 ms late makes bid 102 fresh after 103, at a `max_age` of 1 s.
`LateResetWithASlowLine.TakesNoPriceBack` has the same calls with a correct clock, and keeps 103.

An independent model-run test, `resets/future_reset_needs_second_reset.sh`, showed the second of those costs on real processes (`--reset-last`), and a third one: the reset is given while the feed is silent, and the
writers then restart without segments while the recovery server runs on. Readers are blind until one more reset. Each form exits with 1 in 5 of 5 runs, and with 0 under `--control`. The third one was not traced, and no repair was tried.
`FutureStateOfOnePublisher.IsVoidedByAResetDuringASilentFeedBeforeTheSegmentsAreLost` is its expected failure. It gets a fresh bid with a correct clock, and after one more reset.

**Tests.** None depends on a seed, and the fixes have no script.

| Fix | Test | Result without the fix |
|---|---|---|
| 1 | `LateReset.StepBackOfTheWallClockRepeatsNoTrade` | A third trade of two |
| 2 | `ReaderClockBehind.EarlierResetTakesNoPriceBack` | A fresh bid of 102 after 103 |
| 3 | `RemovedSegment.ResetThatTheReaderHasFollowedDoesNotCountAgainInTheNextOne`, `ResetThatWasDatedInTheFutureDoesNotCountAgain` | Live in an earlier session |

**Closed** by [rule 4](../feed-rules.md): a reset is a generation.
