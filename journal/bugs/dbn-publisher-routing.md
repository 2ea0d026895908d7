# DBN records went to another publisher's symbol

**Found by** independent model-run tests: `storage/dbn_status_is_frozen_after_consolidated_book.py`, `storage/dbn_consolidated_books_are_merged.py`,
`tools/dbn_trade_before_book_goes_to_other_venue.py`, `tools/dbn_status_publisher_takes_symbol_from_book.py`.

**Symptom.** A symbol stayed `trading` through a halt, alternated between two consolidated books, had another venue's volume, or had no quote.

**Cause.** One owner stood for the book and the status, all consolidated publishers counted as one, and a change of routing moved nothing.

**Fix.** The book, the status and the imbalance each have an owner. When a publisher's book gets a suffix, its volume and status are restated there
and its volume leaves the symbol. It keeps supplying the symbol's status if it did before.

**Cost.** The symbol's volume can decrease, by a trade summary.

**Test.** `DbnMerge.VenueKeeps*`, `StatusOfAnotherVenue*`, `SecondConsolidated*` and `TradesBefore*`, seen to fail without the fix. Each script exits
with 0 in 5 of 5 runs, and with `--control`.
