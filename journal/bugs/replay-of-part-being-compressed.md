# A replay skipped a part while it was being compressed

**Found by** an independent model-run test: `operators-replay_skips_part_that_is_being_compressed.py`.

**Symptom.** A restart at noon had a gap of up to a whole part, although the complete file was on the disk.

**Cause.** The part had two files, and the replay took either.

**Fix.** It prefers the uncompressed one, as a resuming recorder now does, and lists the directory again if the next part's file has vanished. It costs nothing.

**Test.** `RecordingReplayTest.PartsThatAreBeingCompressedLoseNothing`.
