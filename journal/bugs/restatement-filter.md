# The wrong restated updates were dropped

**Found by** independent model-run tests: `api/restated_invalidation_is_repeated.py`, `api/masked_quote_is_never_restated.py`.

**Symptom.** An unchanged invalidation reached readers each time. A quote that had arrived before its definition was never delivered as usable.

**Cause.** Invalidations were exempt from the comparison, and a value counted as delivered although its instrument was invalid.

**Fix.** Invalidations are compared too. The updates that follow a restated definition or status are written once.

**Test.** `Restatements.OfAnInvalidationAreWrittenOnce` and `RepeatAQuoteOnceThatPrecededItsDefinition` failed before the fix. Each script exited with 0 in 5 of 5 runs, and once with `--control`.

**Cost.** A few more updates after a feed gap.
