# The remedy for a damaged part extracted too little

**Found by** independent model-run tests: `storage/damaged_part_hint_extracts_too_little.py`.

**Symptom.** The `--to` in the error gave 5,449 of over 30,000 intact records. A part with a damaged first block sorted before all others.

**Cause.** The time counted from the damaged part's start, and a part's start came only from its first block.

**Fix.** The error names an ISO 8601 time. The first valid block header gives the start.

**Cost.** None known.

**Test.** `RecordingDamage.ErrorNamesTheEndOfEverythingIntactInAllParts` and `RecordingDamage.PartWithADamagedFirstBlockStaysInTimeOrder`, seen to
fail without the fix. The script exits with 0 in 5 of 5 runs, and with `--control`.
