# The event history shortened an outage of over 255 s

**Found by** independent model-run tests, once and without a script. The first fix's regression was found by reading it.

**Symptom.** Outages of the writer of 2 s and of 280 s were listed as one stale period of 256.8 s, at the first one's time.

**Cause.** A reader appends an event each second to a ring of 256, which only the writer collects. The oldest one that remained was a continuation,
and extended the earlier period.

**Fix.** Each event also has the period's duration so far, in what was padding. After the ring has overwritten events, the history adds the part of the
period that it lacks. A first attempt started a new period instead, and took every later collection for such a loss: a running writer listed a long
outage as one event for each second.

**Cost.** None.

**Test.** `EventCollector.OutageIsOneEventWithItsWholeDuration` failed for both bugs without the fix. `LongOutageDoesNotExtendAnEarlierOne` has the first symptom.
