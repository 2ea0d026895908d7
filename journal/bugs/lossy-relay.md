# A host kept a lossy relay in a quiet market

**Found by** independent model-run tests: `recovery/lossy_relay_is_kept_in_quiet_market.py`.

**Symptom.** Readers were stale again and again behind a relay that lost 80% of its datagrams, beside a healthy one.

**Cause.** Only holes in the sequence counted as loss, and a lost heartbeat leaves none.

**Fix.** A relay's failure rate also covers the share of time in which consecutive origin times were over `max_age` apart. With that alone, the simulated
reader was still stale in 359 of 8,000 steps. A host now also does not return to its own relay while that relay's longest interval is twice the current one's.

**Cost.** A feed whose heartbeats are further apart than `max_age` can cause trials of other relays, within the existing backoff.

**Tests.** `RelayInQuietMarket` fails without the fix. The script exits with 0 in 5 of 5 runs, and with `--control`.
