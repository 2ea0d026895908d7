# The refresh cycle repeated the last trade

**Found by** independent model-run tests: `connectors/sender_refresh_repeats_last_trade.py`.

**Symptom.** After a feed gap, readers got an instrument's last trade as `kTrade` once a second.

**Cause.** A trade summary would have validated the unknown volume, so the refresh sent a flagged trade.

**Fix.** The cycle omits the trade while the volume is unknown. A summary with a flag for that would give a wrong volume to programs that do not know
the flag.

**Cost.** A publisher that missed that trade has no last trade until the next trade or summary.

**Test.** `FeedSenderTest.RefreshRepeatsNoTradeWhileTheVolumeIsUnknown` fails without the fix. The script exits with 0 in 5 of 5 runs, and with
`--control`.
