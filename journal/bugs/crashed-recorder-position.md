# A crashed recorder of a quiet symbol lost what the ring had

**Found by** an independent model-run test: `operators/crashed_recorder_of_a_symbol_loses_updates_that_the_ring_has.py`.

**Symptom.** After a kill, the trades of the downtime were a gap, although they were the ring's newest records.

**Cause.** The position was written only with an update, a gap or a clean stop. The next run continued after the last subscribed update, which the ring had overwritten.

**Fix.** Each flush writes the position if it has moved. A longer interval lost: the default ring holds only 100 ms of a burst.

**Cost.** A recording of selected symbols has a block every 10 ms while the stream is busy, also if they are quiet. That is about 12 kB/s.

**Test.** `ResumedRecording.OfAQuietSymbolContinuesAtTheCrashedRecordersPosition`.
