# Part numbers started again at 1

**Found by** independent model-run tests: `storage/part_numbers_restart_after_full_disk.py`, `tools/compressed_parts_restart_numbering.py`.

**Symptom.** With only an empty or a compressed part left, the recorder reused numbers, and the next `mv` or `gzip -f` replaced archived parts.

**Cause.** An unwritten part was deleted with its number, and names with `.gz` or `.zst` did not count.

**Fix.** Compressed parts count, also as `.xz`, `.bz2`, `.lz4` and `.zip`, which the recorder cannot read. The highest part, if unwritten, is replaced by a rename, so its name exists at every moment.

**Cost.** A compressed newest part gives only its start time, because reading it whole would delay the restart. If the wall clock has also stepped
back into that part, the two overlap and are refused together.

**Test.** `RecordingParts.NumberingContinues*`, seen to fail without the fix. Each script exits with 0 in 5 of 5 runs, and with `--control`.
