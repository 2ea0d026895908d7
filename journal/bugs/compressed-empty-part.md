# A compressed empty part failed the whole read

**Found by** independent model-run tests: `inputs/compressed_empty_part_stops_reading.py`.

**Symptom.** After `gzip day.rec.*`, the empty part of a full disk was an error.

**Cause.** Only a bare name and a size of 0 identified such a part.

**Fix.** The name may end in `.gz` or `.zst`, and the decoded content decides.

**Cost.** None known.

**Test.** `RecordingParts.CompressedEmptyPartIsSkipped`, seen to fail without the fix. The script exits with 0 in 5 of 5 runs, and with `--control`.
