# A healthy publisher can warn of a late feed at its start (open)

**Found by** [the upgrade from 0.3](../upgrade-from-0.3.md).

**Symptom.** The log has "the delay of a late feed changed" with one hour, and then again with 0. The same can happen when a session starts.

**Cause.** A session's messages have no clock bound until the first reply to a probe, and `feed_excess_delay_ns` is one hour meanwhile. The monitor reads it every 100 ms, and logs each change.
Those messages are rightly not fresh; only the diagnosis is wrong.

**Why it is open.** The gauge also reports a sender that never answers, so it needs a timeout for the first reply. That was not built.

**Test.** Expected to fail: `FirstClockProbe.TimelyFeedIsNotReportedLateBeforeTheReply`.
