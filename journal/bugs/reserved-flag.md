# A reserved flag cancelled an invalidation

**Found by** independent model-run tests: `connectors/reserved_flag_cancels_invalidation.py`.

**Symptom.** The call returned `kAccepted`, and the quote stayed fresh.

**Cause.** Flag 32 marks the internal invalidation by symbol, and a feed could set it.

**Fix.** Such an update is `kInvalidKind`, which invalidates every field of its id.

**Cost.** None.

**Test.** `StatedInvalidation.ReservedFlagDoesNotCancelIt` fails without the fix. The script exits with 0 in 5 of 5 runs, and with `--control`.
