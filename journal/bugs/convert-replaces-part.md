# `convert` replaced the second of two parts

**Found by** independent model-run tests: `inputs/convert_replaces_second_of_two_parts.py`.

**Symptom.** `convert day.rec.* --overwrite`, with the output forgotten, replaced part 2 and exited with 0.

**Cause.** The check for a recording as the output applied only to three or more paths.

**Fix.** Any existing recording, or an empty part, is refused as the output.

**Cost.** To replace a recording on purpose, remove it first.

**Test.** `test_convert_does_not_replace_the_second_of_two_parts`, seen to fail without the fix. The script exits with 0 in 5 of 5 runs, and with
`--control`.
