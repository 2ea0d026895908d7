# A large misnumbered datagram confirms its own jump

**Found by** an independent model-run test.

**Symptom.** One [misnumbered datagram](misnumbered-datagram.md) with over 35 updates made every reader blind until a reset.

**Cause.** The arbiter releases a held datagram in parts, and the second part counted as the call that confirms the first.

**Fix.** In the live feed, a call that continues the held one with the same feed time becomes a part of it, up to 2,048 updates. A true jump thus waits for a later feed time or a heartbeat.

**Not covered.** A linked call of over 2,048 updates is still not held. That would need an allocation, or lose the call's updates after a true jump.

**Test.** `AmbiguousLiveFeed.PartOfAMisnumberedDatagramDoesNotConfirmAnother`.
