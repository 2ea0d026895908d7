# A standby that is paused often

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
