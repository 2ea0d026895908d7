# A venue's DBN levels stayed fresh under the plain symbol

**Found by** independent model-run tests: `tools/dbn_displaced_venue_leaves_frozen_levels.py`.

**Symptom.** After a consolidated book took the symbol, its first level stayed at 100 while the venue's was 159. So did an imbalance.

**Cause.** Giving a venue its suffix moved its status and trades, but not its user values.

**Fix.** They are invalidated under the plain symbol, whose next record states every level.

**Cost.** None.

**Test.** `Dbn.UserValuesOfAVenueThatLosesTheSymbolAreInvalid`, seen to fail without the fix. The script, also with `--imbalance`, exits with 0 in 5 of 5 runs, and with `--control`.
