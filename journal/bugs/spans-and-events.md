# Spans exceeded 64 updates, and the documented strategies ordered at old prices

**Found by** an independent model-run test: `span_exceeds_64_updates.py`, `documented_span_strategy_orders_at_old_price.py`, `example_strategy_never_quotes_after_open_event.py`.

| Symptom | Cause | Fix |
|---|---|---|
| Spans of 65 and 600 updates overflowed a buffer of the documented size | A span was a whole step, with the rest of its last event | `PollBatch::take_span` ends it at the last event end within 64 updates |
| A fresh span ended inside an event | Steps end where deadlines differ, and an event that changes validity was split into single updates | A span that does not end an event is not fresh. A fresh step reaches its event's end, and an event is one span, so only events of over 64 updates, or with an invalid instrument, lose freshness |
| The strategy of "Spans" ordered at a price of 1 s ago | `on_event_end` also follows late and invalid updates, and with `updates_only` no query could tell | The strategy tests the deadline. `get_fresh_trading_status` answers with `updates_only`, which applied statuses already |
| The strategy of "Feed events" kept its order in an open event, and `examples/strategy.cpp` and `backtest.cpp` never quoted after one | They lacked the cancellation, or `on_event_end` | They have both. The code of `user-defined-kinds.md` tests freshness |

A deadline as an argument of `on_event_end` lost: it breaks every handler, and says nothing of an instrument's validity. The C, Java and Rust examples only count or print, and test freshness already.

**Tests.** `DeliveryFormsProperty.*` compiles the two code blocks of the document, and compares their orders with the stream's model. `UpdateSpans.EqualSingleUpdatesInRandomFeeds` has the rule for a span's freshness,
and `test_example_strategy_quotes_again_when_an_open_event_ends` runs the example.

**Cost.** The documented span strategy cancels and sends its orders again in each event of over 64 updates.
