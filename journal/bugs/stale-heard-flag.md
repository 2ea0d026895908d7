# A stopped receiver made the only publisher wait as a standby

**Found by** independent model-run tests: `election/stopped_receiver_ends_sole_publisher.py`.

**Symptom.** The restarted only publisher takes over after 0.4 to 0.8 s. Its updates until then reach readers only in a snapshot. No value is wrong.

**Cause.** [`kPublisherHeardFlag`](sole-publisher-beside-another.md) stays in the segment of a receiver that is dead or paused, and its host's server keeps reporting it.

**Fix.** Only a receiver's own answer shows that another publisher runs. A server's report makes the publisher ask that receiver. A report that is behind the publisher's own segment does not lengthen its start.

**Cost.** If the receiver stopped together with the publisher, that one still listens for 120 ms instead of 40.

**Test.** `SolePublisher.StoppedReceiverDoesNotDelayItsRestart`, which failed before.

**Script.** The publisher is now active as early as in the control, but the script still exits with 1 in 5 of 5 runs. The plain host first asks the server whose receiver is dead for the new epoch's
snapshot, and gets it from another only after a server failover. The trades of those first milliseconds are part of the reported gap.

That check of the script is wrong. A new session reaches another host as a snapshot, and the updates before it are a gap (P2), for which P4 allows 1 s. The script's reader reported that gap
after 0.16 s. The test above asserts what is promised: the publisher stays the only one, and the simulation's checker follows the readers.
