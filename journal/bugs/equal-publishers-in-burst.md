# Equal publishers displace each other in a burst above their links (open)

**Found by** an independent model-run test: one burst of 600 ms at 1.6 times the rate of both publishers' links caused 3 to 9 takeovers, with gaps, and blind readers for seconds after it.

**Cause.** The deficit weighs the stream's delay against the standby's delay behind its feed. A standby has never sent, so its link always seems better. Its takeover then sends the backlog again.

**Options,** none built. Count no deficit while the stream advances faster than it ever did in time; that also keeps a publisher whose link alone is too narrow. Or bound the sender's socket backlog near `max_age`, so that a step-down leaves no queue.

**Test.** Expected to fail: `EqualPublishers.KeepTheirRolesInABurstAboveTheirLinks`.
