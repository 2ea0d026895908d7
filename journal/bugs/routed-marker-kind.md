# An invalid kind from 240 on invalidated other instruments

**Found by** reading `PartitionRouter`, which served both traces and `FeedSender`.

**Symptom.** With partitions, `FeedSender` sent an update of a kind from 240 to 255 to every partition, with the program's id. Each invalidated its own instrument of that id, and the update's instrument stayed fresh.

**Cause.** Those kinds are markers in a trace, and the router took them for markers in any input.

**Fix.** Only the trace of a partition passes markers on. The router treats them like any invalid kind.

**Test.** `PartitionRouter.UpdateOfAnInvalidKindInvalidatesOnlyItsOwnInstrument`.
