# A venue's DBN levels stayed fresh under the plain symbol

**Found by** independent model-run tests: `tools/dbn_displaced_venue_leaves_frozen_levels.py`.

**Symptom.** After a consolidated book took the symbol, its first level stayed at 100 while the venue's was 159. So did an imbalance.

**Cause.** Giving a venue its suffix moved its status and trades, but not its user values.

**Fix.** They are invalidated under the plain symbol, whose next record states every level. In the other direction, a venue that gets the plain symbol
leaves no valid status or imbalance under its suffix (`files/dbn_promoted_venue_leaves_frozen_suffix.py`).

**Cost.** None.

**Test.** `Dbn.UserValuesOfAVenueThatLosesTheSymbolAreInvalid` and `DbnMerge.VenueThatGetsTheSymbolLeavesNothingValidUnderItsSuffix`,
seen to fail without the fix. The script, also with `--imbalance`, exits with 0 in 5 of 5 runs, and with `--control`.
