# Backtests

A strategy could run only against a live publisher. A second implementation of `Subscriber` for files would have been the fastest, but
would have to repeat status changes, gaps, conflation and changing subscriptions, and drift from them. So a backtest writes a private
segment with the real writer, and the real subscriber reads it. Conflation and changing subscriptions worked with no code of their own.

`ClockFunction` has no context argument. A thread-local time fails for two backtests in one thread, and a context pointer in `Delivery`
would cost the live path. A table of 1,024 functions gives each backtest its own.

## Speed

Ring slots are written with non-temporal stores, so reading one back at once waits for memory. A step costs about 450 ns, a third of it in
that read. Updates are therefore published in batches, and the clock is derived from the sequence that the subscriber has reached, so a
callback still sees its own update's time. A thread decodes ahead.

| Real ticks, 3 updates for each timestamp, busy machine | M/s |
|---|---|
| Batches of at most 100 µs | 5 to 11 |
| Batches of up to 4,096 updates | 20 to 30 |

Long batches are visible in three cases, which keep the short ones: code that runs between polls, conflation, and `subscribe` from a
callback, which takes effect only at the batch's end. That last one cannot be foreseen, so a list of symbols gets long batches only with
`is_subscription_fixed`.

`backtest_bench` on the quiet machine at 2efd2c2, as the median and range of three runs:

| Input | Reading each update, M/s | Also `get_fresh_quote`, M/s |
|---|---|---|
| Generated feed file, 40,000 instruments | 22.6 (21.1-24.2) | 24.5 (21.0-25.4) |
| Real ticks, feed file | 24.0 (23.6-26.9) | 21.2 (20.3-27.6) |
| Real ticks, recording | 20.4 (18.8-22.5) | 17.9 (15.6-29.9) |
| Recording of 2M/s with bursts | 17.8 (17.5-17.9) | 18.3 (17.4-20.8) |

The query costs nothing in the first row, which pointed at decoding. The codec's later fix and prefetch (journal/file-format-2.md) made
files a third smaller, but showed no gain here on the busy machine: 21 to 25M/s against 18 to 30, and still 17 to 20 for the last row.
