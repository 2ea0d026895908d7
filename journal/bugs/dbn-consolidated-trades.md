# Consolidated DBN records were split by the venue of their trade

**Found by** independent model-run tests: `tools/dbn_consolidated_trades_split_by_venue.py`, on a synthetic OPRA file. Release 0.3.0 does not show it.

**Symptom.** With CMBP-1 a symbol had a fresh volume of 0 for 100. With TCBBO its bid stayed at 100 for 109.

**Cause.** [Keeping consolidated books apart](dbn-publisher-routing.md) took the record's `publisher_id` for the book's. In a trade, it names the trade's venue.

**Fix.** A consolidated record belongs to the consolidated publisher of its dataset.

**Cost.** The consolidated books of two datasets that the decoder does not know count as one.

**Test.** `DbnMerge.ConsolidatedTradesOfEveryVenueBelongToTheOneBook`, seen to fail without the fix. The script, also with `--tcbbo`, exits with 0 in 5 of 5 runs, and with `--control`.
