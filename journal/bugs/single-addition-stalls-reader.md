# One `subscribe` call could make a subscriber stale

**Found by** an independent model-run test: `single_subscribe_makes_subscriber_stale.py`.

**Symptom.** The calls that doubled the table took 1 to 11 ms, and `kStale` followed.

**Cause.** Only the addition of a prefix grew the table in steps and with small pages. A symbol, or a listing under a prefix, rebuilt it at once.

**Fix.** Each of those does a part of the next rebuild, from three quarters of the capacity on.

**Test.** `InstrumentTable.NoSingleAdditionNeedsAWholeRebuild`.

**Cost.** The table doubles a quarter earlier, and instruments that were added one at a time are on small pages.
