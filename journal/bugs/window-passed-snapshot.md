# A host stayed blind for good after an overload

**Found by** a run of `nak-storm` without its faults on an overloaded machine, while [its collapse](heavy-loss-collapse.md) was traced.

**Symptom.** Ten seconds after the last update, nine of 59 hosts were still blind and 2 to 31M updates behind. Seven kept requesting repairs, and discarded 50 to 100M updates
more than the others. Two requested nothing.

**Cause.** A host that continues a snapshot needs every update since its first chunk. After a pause or a burst, its reorder window had already overwritten the first of them when it was extended.
The extension then counted as room for them, so the host did not start again. It discarded each repair as too old, or took it for answered. Only a stream that advanced past the
extension or the servers' rings ended that, which in a quiet market takes minutes or never happens.

**Fix.** `ReorderWindow::get_end` counts an extension only for a sequence that the window had not passed before it. The requester also no longer assumes that an answered item stays: it asks again
for one that the window or a full `RangeSet` has dropped. That happened 41 times in 800 random histories with the first fix alone, though none of them stayed blind for it.

**Tests.** `RecoveryAfterOverload.EndsWithinASecond` runs random pauses, losses and bursts, and then a quiet stream. Two of its ten seeds fail without the fix. Of 600 such histories, 11 stayed blind before;
none of 1,600 did afterwards. `RequesterTest.RequestsUpdatesAgain*` fails without the second change.

**Cost.** One lookup in each poll of a transfer.
