# A status that overtook live data counted as a loss

**Found by** `NodeTest.SendsPublishedUpdatesBeforeThePublisherIsDestroyed`, which failed in 25 of 2,400 runs on two busy CPUs, with `updates_missed=100`.

**Cause.** A host without live data takes a status's sequence for a hole. It judged that silence by the last time that the live socket was empty, so a status that
it read before newly waiting datagrams caused a false count, a warning and a needless repair. No value was wrong.

**Fix.** The status counts only when the live socket is next found empty, with no datagram in between.

**Tests.** `ReceiverTest.StatusThatOvertakesWaitingLiveDataIsNoLoss`. The node test then passed about 1,950 runs under the same load.
`StatusRevealsALossOnlyAfterTheLiveSocketWasFoundEmpty` required the hole directly after the status, which was the bug. It now requires it after the next read of the socket, and not before.

**Cost.** One pass of the loop.

**Under load.** In 20 processes beside 8 busy loops on 4 CPUs, `SendsPublishedUpdatesBeforeThePublisherIsDestroyed` failed in 28 of about 1,850 repetitions with 0.3.0, and in none
of 1,760 with this fix.
