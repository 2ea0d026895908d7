# `tail` printed an invalid volume as fresh

**Found by** independent model-run tests: `operations/tail_prints_invalid_fields_as_fresh.py`.

**Symptom.** After a feed gap, a line said `fresh` with a volume of 7 instead of 507.

**Cause.** It tested only the quote.

**Fix.** An invalid last trade, volume or status is printed as `?`.

**Cost.** A program that parses those columns must accept `?`.

**Test.** `test_invalid_trade_and_volume_are_not_printed_beside_a_fresh_quote`, which fails without the fix. The script exits with 0 in 5 of 5 runs,
and with `--control`.
