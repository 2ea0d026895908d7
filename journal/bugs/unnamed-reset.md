# A reset was needed, but no reader said so

**Found by** model-run reviews of the simulation's operator, and of a handler that was written from the manual.

**Symptom.** If both handlers restarted under a reused session start, readers were blind with the cause `publisher`. A host that refused an epoch with an
earlier feed position named no remedy either. Only `furlong reset-feed` ends both.

**Cause.** Only an active publisher reported a conflict, and its cause did not name the command.

**Fix.** A publisher that has a conflict while the stream is silent sets the conflict flag of its segment, and the other hosts take it from its recovery
server's statuses. A host sets it too once it has refused an epoch for 500 ms. The cause names the command. The third case, a host that was ahead by
messages without updates, ended when every message got a slot.

**Cost.** A successor whose feed stays behind a host for over 500 ms gives that cause too, until it has caught up.

**Test.** `NeededReset.BothHandlersRestartUnderAReusedSessionStart` and `HostRefusesAnEpochWithAnEarlierPosition`. Both fail in a build whose receiver reports neither conflict. There is no script.
