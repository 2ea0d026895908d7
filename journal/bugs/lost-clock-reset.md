# A takeover lost `reset-feed --clock`

**Found by** the simulation: seeds 910029854, 910082166, 910067639, 923020150 and 930032757.

**Symptom.** Another publisher took over within milliseconds of the command, or while it was cut off. Readers stayed stale until a second command.

**Cause.** Only the active publisher's marks carried the step count, and a successor read them only from its own segment. Until the feed's next message, those marks had no best delay,
so others ignored them.

**Fix.** A publisher also takes a mark with a higher step count from any host's status of its session. From the command on, the marks have the last message's delay as the best. The next
message replaces it under a further step count, because the last one may precede the end of the source's correction. So a standby always gets a best delay, and its own delay stays visible.

Following a mark without a best delay was tried first, and undone: a standby on a late line would count as timely, and could take over for that reason.

**Cost.** A restart can now lose the command in a quiet market, as described below.

**Test.** `ClockReset.ReachesASuccessorThatMissedIt` has the first two seeds, and `OpenSeeds` the others. They and `FeedClock.ClockResetOutlastsATakeoverBeforeTheNextMessage` fail without the fix.
`FeedClock.NextMessageAfterAClockResetReplacesTheStandbysBestDelay` checks the second step count.

**Open.** In seed 925019451, another publisher takes over in the same instant as the command, which must then be repeated. Sending the displaced publisher's best delay later would make its line the measure
for a successor that may have a faster one. `OpenSeeds` has it as an expected failure.

The fix also caused a regression, which an independent model-run test found: `resets/restart_loses_clock_reset_in_quiet_market.py`. The source's clock steps back after its last message, the command precedes the next one, and the only
publisher, or every one, restarts between the two. The marks then have a best delay from before the step, and only the old process knew that the next message must replace it. The timely feed stays stale until the command is repeated.
The script showed it in 9 of 10 runs, with 0 of 300 bids fresh; the other run ended with an exception in the script, which was not traced. It exits with 0 with `--control`.

Omitting that best delay for a sole publisher was considered, and not tried. The restarted publisher would have only `clock_tolerance`, so a delay within it that began during the restart would be fresh.
`FeedClock.ClockResetInAQuietMarketOutlastsARestart` is the expected failure.

**Closed** by [rule 3](../feed-rules.md): a clock is declared or probed, and no delay is learned.
