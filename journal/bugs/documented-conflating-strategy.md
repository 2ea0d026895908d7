# The documented conflating strategy kept its orders

**Found by.** Independent model-run tests.

**How it showed.** An order rested at 100 while the bid was 50, after a feed gap or a bad status.

**Cause.** The example had no `on_gap` and ignored a change that was not fresh. The status stays live in both cases.

**Fix.** It cancels in both, and docs/client-api.md lists the three callbacks that end a fresh price.

**Tests.** `OrderCancellationProperty.*` runs a strategy that cancels in only those callbacks; only the script compiles
the document's text. Each fails on 95b4f1a.

**Cost.** None.

| Script | Exit statuses after the fix | With `--control` |
|---|---|---|
| `guards/documented_conflating_strategy_keeps_orders.py` | 0, 0, 0, 0, 0 | 0 |
