# TBBO's book replaced the later quote of MBO

**Found by** an independent model-run test: `connectors-mbo-with-tbbo-keeps-old-quote.py`.

**Symptom.** With an MBO file before its TBBO file, the bid that a trade had taken stayed fresh until the best price changed again.

**Cause.** TBBO's book precedes its trade. The trade filter drops that book if another input has had the trade with a book, but MBO's trades were entered as having none.

**Fix.** They count as having one while the orders are known. It costs nothing.

**Test.** `DbnEvent.BookBeforeATradeDoesNotReplaceTheLaterOneOfItsOrders`.
