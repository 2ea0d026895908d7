# A snapshot hid that a trade had invalidated a volume

**Found by** an independent model-run test: `clients/snapshot_hides_volume_that_trade_invalidated.py`.

**Symptom.** A reader was lapped across a refresh trade that was not the last known trade. Its snapshot had no volume, and no `kFeedGap` followed.

**Cause.** The stream state notes only records that invalidate a field whatever the entry holds. This trade, like an overflow, depends on the entry.

**Fix.** The snapshot itself notes each volume that it lacks and the reader had. It costs a few instructions for each entry.

**Test.** `IncompleteState.VolumeThatARefreshTradeInvalidatedDuringALapIsReported` fails without the fix. The script exits with 0 in 5 of 5 runs, and with `--control`.
