# A standby that is paused often, or sleeps

## Problem

`default-socket-buffers`, scaled down and run beside a build on 8 shared cores, left every reader blind for 0.4 s. The
standby was running and receiving the feed, but took over 1.4 s after the crash, when the load had ended.

The takeover policy restarted its stall measurement whenever the newest feed message was older than half of
`takeover_timeout`, so that a silent feed causes no takeover. An update's age counts from the last time that the sockets
were empty, so a pause of the standby itself looks the same. A standby that lost its CPU for 25 ms once in every 50 ms
of measurement (150 ms if it had a feed gap) never took over. No seed of the simulation had shown it.

## Options

| Option | Consequence |
|---|---|
| Raise the threshold | The same failure with longer pauses. Not built |
| Never restart, only suspend | Each silence of the feed would leave up to half a timeout on the measurement, and the active publisher less time to catch up after it. Not built |
| Restart only if the feed was silent for half a timeout of the standby's own running time; otherwise suspend | Chosen. A dead feed is treated as before |

The test stops a real standby for over 120 ms in every 200 ms, with a timeout of 200 ms. Before the change it had not
taken over after 30 s.

## The diagnosis was incomplete

That defect was real, but the scenario still failed in 4 of 5 runs on two busy cores, once with the same 1.4 s takeover.
So the pauses were probably not the cause of the first failure either. The counters pointed elsewhere: publishers used
0.13 of a core while they lost half of the feed.

With `idle = "sleep"`, the publisher slept whenever a poll of the feed returned no message. A poll reads at most 16
datagrams of each line, and it returns nothing while updates are held behind a loss. So after one loss on both lines the
publisher read 16 datagrams in each 1 ms sleep, fewer than arrived, and its sockets were never drained. Both
`hold_timeout` and the feed's arrival time advance only when they are. The hold lasted until the arbiter's window was
full, and a standby took its feed for old all that time. A spinning publisher was not affected.

The source now reports a backlog, and the publisher does not sleep on one. Draining the sockets inside one poll was the
alternative, but a poll would then be unbounded, and a standby serves its readers between polls.

| `default-socket-buffers --cores=2` on two busy cores | Runs without a violation | Feed updates lost, of 919,320 |
|---|---|---|
| Before | 1 of 5 | 0 to 568,542 |
| After | 8 of 8 | 0 to 27,686 |
