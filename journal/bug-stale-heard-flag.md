# A stopped receiver makes the only publisher wait as a standby (open)

**Found by** independent model-run tests: `election/stopped_receiver_ends_sole_publisher.py`.

**Symptom.** The restarted only publisher takes over after 0.4 to 0.8 s. Its updates until then reach readers only in a snapshot. No value is wrong.

**Cause.** [`kPublisherHeardFlag`](bug-sole-publisher-beside-another.md) stays in the segment of a receiver that is dead or paused, and its host's server keeps reporting it.

**Open.** No fix was tried. The flag could count only in a status that is ahead of the segment with which the publisher started.

**Test.** Expected to fail: `SolePublisher.StoppedReceiverDoesNotDelayItsRestart`.
