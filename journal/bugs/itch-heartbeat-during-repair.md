# The ITCH example kept a deleted bid fresh

**Found by** independent model-run tests: `connectors/itch_heartbeat_overtakes_known_loss.py`.

**Symptom.** With a slow line B and a loss on line A, a deleted bid was fresh 800 ms after a later message had arrived.

**Cause.** The handler forwarded line B's old heartbeat with a new arrival time, although it knew of later messages.

**Fix.** It forwards no heartbeat while the sequencer has a hole.

**Cost.** None.

**Test.** `test_heartbeat_of_a_slower_line_makes_nothing_fresh_during_a_repair`, which fails without the fix. The script exits with 0 in 5 of 5 runs,
and with `--control`.
