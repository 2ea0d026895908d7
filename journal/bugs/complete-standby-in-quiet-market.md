# In a quiet market, a standby did not supply the state that the stream lacked

**Found by** independent model-run tests: `cluster/complete_standby_waits_in_quiet_market.py`, also with `--udp`.

**Symptom.** The stream started with a feed gap. Readers had no volume, or no price, until the feed's next message, although a running standby had them.

**Cause.** A standby counted as more complete only once its feed was beyond the gap's end, since its handler might still have a refused call at that sequence.

**Fix.** It also counts once its feed has confirmed that position for an election timeout after it learned of the gap.

**Test.** `QuietMarketRestart.PausedStandbySuppliesTheStateThatTheActivePublisherLost`, which failed before. The script exits with 0 in 5 of 5 runs, in 2 of 2 with `--udp`, and with `--control`.

**Cost.** None known.
