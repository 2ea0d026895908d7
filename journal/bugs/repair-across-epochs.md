# A repair across epochs was malformed when it was served again

**Found by** independent model-run tests: `guards/repair_across_epochs_is_malformed_when_served_again.py`.

**Symptom.** A host dropped every repair of a server that had itself been repaired across a failover, and stayed blind.

**Cause.** A datagram that starts in the earlier epoch has an unknown base time. The decoder added each record's delay to it, which gave a value that is
neither a time nor "unknown". The server stored that, and sent it as a base.

**Fix.** Every origin time of such a datagram is decoded as unknown.

**Cost.** None.

**Tests.** `EncodingLimits.RepairThatStartsWithAnUnknownOriginTimeCanBeServedAgain` fails without the fix. The script exits with 0 in 5 of 5 runs, and with `--control`.
