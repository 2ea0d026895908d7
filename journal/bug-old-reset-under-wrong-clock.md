# A wall clock that was behind made an earlier reset look new

**Found by** simulation seed 950043083, and by seeds 961001413, 961002337 and 961002774 with `--with wall_clock_steps,reused_session,wrong_session,late_feed,old_session --without unsequenced_feed`.
None has been shown on real processes.

**Symptom.** Some time after `furlong reset-feed`, and without another one, a reader got a trade twice (first seed), or an older price as fresh (the others).
Each takes a lost segment, a wall clock that is behind by more than the time since the reset, and a feed that is late or repeats messages.

**Cause.** [The shared order](bug-past-reset-repeats.md) says which states a reset voids. Two places also voided a state by their own wall clock, to recover from a state that is dated in the future.

1. A publisher that had lost its segment heard of the old reset only when it was active again. Its wall clock had stepped back, so its session seemed to precede the reset, and it installed an empty table.
   Other hosts refuse such a state, but its own readers trust their segment. A slower line's copies then started the session again at an earlier sequence.
2. A reader accepted any state whose reset was later than its attachment to the segment, by its own wall clock. With that clock behind, an old reset qualified, and the reader left its position for an earlier one.

**Fix.**

1. An active publisher discards its state only if the reset voids its segment in the shared order. Otherwise it dates that state no earlier than the reset. A standby still uses its wall clock, because it cannot take over below its segment.
2. The reset must also void a state that the reader saw in the new segment. It must not be among the last 16 that the reader has followed, of which it used to know one. These tests use no clock of the reader.

**Cost.** Two cases with a state that is dated in the future now need a second reset: the first one was given on a host that had never heard of the active publisher's epoch,
or it preceded every state that the reader saw in its new segment. A reader without a snapshot reads its segment's state every 10 ms.

**Limit.** A reader whose clock is behind still follows an old reset that it has never seen, if its new segment first has a state that is dated before that reset. It then sees what a new reset would show.

**Tests.** `LateReset.StepBackOfTheWallClockRepeatsNoTrade` gets a third trade without the first fix, and `ReaderClockBehind.EarlierResetTakesNoPriceBack` a fresh bid of 102 after 103 without the second.
`RemovedSegment.ResetThatTheReaderHasFollowedDoesNotCountAgainInTheNextOne` fails without the list of resets. None depends on a seed. There is no script.
