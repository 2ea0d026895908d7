# A file or the generator did not play again after a clean stop

**Found by** an independent model-run test: `operators/replay_does_not_restart_after_clean_stop.py`.

**Symptom.** After Ctrl-C on `furlong up`, the same command published nothing until `furlong reset-feed`, if a reader had kept another host's segment. So did a stream that was removed and added again.

**Cause.** Only the publisher's segment recorded the clean stop, and the stop removed that segment. A change of the segment's geometry or format lost it too.

**Fix.** A replay's clean stop leaves the empty file `furlong-STREAM.stopped`, which the host's next writer consumes.

| Option | Why it lost |
|---|---|
| Keep the segment while another host has one | A receiver that removes a stream does not know the other hosts' readers, and the segment is memory |
| Accept a stop that the other hosts recorded | A host that stopped before a crash looks the same |

**Cost.** That file stays after `furlong up`, as the event history does. It keeps no other user from running the cluster.

**Test.** `test_clean_stop_outlasts_the_segment_but_not_the_next_run`.
