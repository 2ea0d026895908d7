# A `[feed]` table without `source` published synthetic prices

**Found by** independent model-run tests: `guards/empty_feed_table_publishes_synthetic_prices.py`.

**Symptom.** With an empty table, or one with only `line_b` and `sender_addresses`, `furlong publisher` gave readers generated prices as fresh.

**Cause.** `source` defaulted to the generator.

**Fix.** `read_feed` requires `source`. A table that has a key of the generator and no key of the lines still selects the generator: 0.3.0
documented that form, and it can mean nothing else.

**Cost.** A file with an empty `[feed]` table needs `source`, or the table's removal.

**Test.** Three cases of `Config.ErrorNamesFileLineKeyAndValue`, which fail without the check. The script exits with 0 in 5 of 5 runs, and with `--control`.
