# Updates that waited in the live socket counted as missed

**Found by** `NodeTest.SendsPublishedUpdatesBeforeThePublisherIsDestroyed`, which failed now and then on a busy machine with `updates_missed` at 100. No update was lost.

**Cause.** While live data is silent, a receiver takes a status's next sequence as a heartbeat. It did so at once, before it had read the live socket again. That is
from reading; no failing run was traced.

**Fix.** Since [the fix for CPU stalls](bug-heavy-loss-collapse.md), a status counts only after the live socket was found empty once more, and not if live data came in between.

**Test.** That test, unchanged, in 20 processes beside 8 busy loops on 4 CPUs: with 0.3.0, 28 of about 1,850 repetitions failed, and now none of 1,760.
