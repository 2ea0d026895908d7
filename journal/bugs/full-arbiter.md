# A full arbiter skipped updates that the other line had

**Found by** independent model-run tests: `inputs/full_arbiter_skips_updates_of_other_line.py`.

**Symptom.** One true loss cost over 40 gaps.

**Cause.** With both lines waiting for space, every hole expired at once.

**Fix.** Each released message unblocks the lines, so they are read again before the next hole can expire.

**Cost.** None.

**Test.** `UdpSourceTest.FullArbiterSkipsOnlyWhatBothLinesLost` fails without the fix. The script exits with 0 in 5 of 5 runs, and with `--control`.
