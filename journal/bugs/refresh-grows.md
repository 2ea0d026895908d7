# Symbol moves multiplied the refresh

**Found by** independent model-run tests: `inputs/sender_refresh_grows_with_symbol_moves.py`.

**Symptom.** After 100,000 moves, 100 instruments cost 200,000 updates a second.

**Cause.** An id was listed again whenever it got a symbol after losing one.

**Fix.** Each id is listed once.

**Cost.** None.

**Test.** `FeedSenderTest.SymbolMovesDoNotLengthenTheRefreshCycle` fails without the fix. The script exits with 0 in 5 of 5 runs, and with
`--control`.
