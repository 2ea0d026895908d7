# The C example rounded prices

**Found by** an independent model-run test: `clocks/example_sender_rounds_prices.py`.

**Symptom.** `1.08345 1.08346` arrived as a fresh bid and ask of 1.0835.

**Cause.** `examples/feed_sender.c` parsed a `double`, and rounded it to four decimal places.

**Fix.** It parses up to nine digits on each side of the point as integers. Any other line invalidates the quote, as before.

**Test.** `test_example_sender_rounds_no_price`.

**Cost.** An exponent or a plus sign is now a bad line.
