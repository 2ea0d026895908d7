# Critical alerts fired after the close

**Found by** independent model-run tests: `operations/market_close_not_detected.py`.

**Symptom.** `furlong_is_market_closed` stayed 0 on the active publisher's host. With one heartbeat a second after the close, it alternated.

**Cause.** It read only the table, which trails the ring, and required 500 ms of silence.

**Fix.** It applies the ring's status updates, and needs no silence. While the feed is live, a status that a feed gap has invalidated does not count
as closed.

**Cost.** The alerts concerned are also quiet while a live feed says that the market is closed.

**Test.** `test_close_is_detected_from_the_last_update`, which fails without the fix. The script exits with 0 in 5 of 5 runs, and with `--control`.
