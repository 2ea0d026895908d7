# Heartbeats evicted updates that a repair needed

**Found by** independent model-run tests: `recovery/heartbeats_evict_repairs_from_ring.py`.

**Symptom.** In a quiet market, 12 missed trades did not fit a server's ring of 4,096 slots after 12 s, and the reader got a gap.

**Cause.** Each heartbeat and feed mark takes a slot, and repairs came only from the ring.

**Fix.** `RepairHistory` copies an update when it is three quarters of a lap old, if at least one in 16 of the records since is a control record.
It holds `ring_slots` updates. At high rates it copies nothing, since the ring then holds nearly as many.

**Cost.** Up to 64 bytes for each slot in a recovery server, allocated as they are used. A restarted server has only its ring.

**Tests.** `OutageInQuietMarket` fails without the fix. The script exits with 0 in 5 of 5 runs, and with `--control`.
