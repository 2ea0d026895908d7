# A restarted recorder of books was lapped by its own start (open in part)

**Found by** an independent model-run test: `operators-recorder_of_books_resumes_too_slowly.py`.

**Symptom.** With 40,000 books of depth 20 at 2M updates/s, each crash of a supervised recorder cost a gap of 1 to 5M updates.

**Cause.** The new process rebuilt the last part's state and wrote it as a keyframe before it read the ring, which lasts 0.5 s. For 6.6M entries on a busy machine, decoding took 283 ms, applying them 1,075 ms more, and the keyframe 130 ms.

**Fix.** The start decodes only for the position and the symbols. The writing thread then rebuilds the state, with prefetching (837 ms), while the ring's updates wait in the queue. That thread also compares the first snapshot with the recorded state.

| Option | Why it lost |
|---|---|
| Prefetching alone | Still longer than the ring |
| The position from the last block alone | A payload is a difference from earlier blocks, so that needs a new format |
| Comparing only the symbols | A refresh can define a symbol that the earlier run lacked |

**Cost.** The part is decoded twice. The first pass still takes up to 128 entries for each instrument, so a much larger table needs a larger ring.

**Open.** On a busy machine, an independent rerun of the script still had gaps in 3 of 4 runs at depth 20.

**Test.** `ResumedRecording.FindsItsPositionBeforeItBuildsTheState`. The duration itself has no test.
