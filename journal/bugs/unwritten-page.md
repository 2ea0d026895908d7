# One unwritten page made all later parts unreadable

**Found by** independent model-run tests: `inputs/unwritten_page_stops_later_parts.py`.

**Symptom.** A page of zeros before a written one, as a power loss can leave, failed the whole conversion.

**Cause.** Zeros were accepted only at the end of a file.

**Fix.** In a recording without an end block, an invalid block with a sector of zeros is a warning and a gap until the next keyframe or part. A part
whose file header is zero is skipped with a warning. In a finished file, zeros remain an error.

**Cost.** Blocks between the hole and the next keyframe are not read, because they depend on the lost ones. No real power loss was tested.

**Test.** `RecordingDamage.*UnwrittenPage*`, seen to fail without the fix. The script exits with 0 in 5 of 5 runs, and with `--control`.
