# Two idle connections blocked the metrics

**Found by** independent model-run tests: `guards/idle_connections_block_metrics.py`.

**Symptom.** A scrape timed out after 10 s.

**Cause.** The server had two threads, and waited longer than that for a request.

**Fix.** It has eight, and waits 1 s.

**Cost.** Six more idle threads. A client that opens more than eight idle connections a second still delays scrapes.

**Test.** `test_idle_connections_do_not_block_a_scrape`, which fails without the fix. The script exits with 0 in 5 of 5 runs, and with `--control`.
