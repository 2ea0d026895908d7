# Simulation seeds that fail (open)

**Found by** sweeps of `furlong-simulate`. None has been shown on real processes, and in each the checker may be at fault.

| Seeds | Violation |
|---|---|
| 65718 | A fresh value goes back, after a reset and a wipe of the only publisher |
| 90223, 90916, 1799531198293 | With an unsequenced feed, an invalidation replaces a valid update. `SourceTimeFloor` makes such invalidations, and the checker has no rule for them |
| 91317, with `--with reported_losses` | A loss that a standby states near the start of a session is no feed gap |
| 90911, likewise | A field stays invalid although a running publisher has it |
| 2653, 80797 | One reset is not enough. In the first, a reader's state was started by a wall clock that ran an hour ahead |

**Open.** They are untraced, and no fix was tried.

**Test.** Expected to fail: `Simulation.OpenSeedsKeepEveryPromise`.
