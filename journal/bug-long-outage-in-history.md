# The event history shortens an outage of over 255 s (open)

**Found by** independent model-run tests, once and without a script.

**Symptom.** Outages of the writer of 2 s and of 280 s were listed as one stale period of 256.8 s, at the first one's time.

**Cause.** A reader appends an event each second to a ring of 256, which only the writer collects. The oldest one that remained was a continuation,
and extended the earlier period.

**State.** The remainder is now a period of its own, but its start is still too late. The reader's totals in the metrics are exact. A fix would store
the period's start in each event; it was not tried.

**Test.** `EventCollector.LongOutageDoesNotExtendAnEarlierOne` fails without that change. `EventCollector.LongOutageHasItsWholeDuration` is expected
to fail.
