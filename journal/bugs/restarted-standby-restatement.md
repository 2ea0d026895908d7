# A restarted standby kept its restatement in a quiet market

**Found by** independent model-run tests: `standby/restarted_standby_keeps_restatement.py`.

**Symptom.** After a stated loss and one message, the standby's handler restarted and restated everything, and the active handler restated nothing. Readers were live without a price
until the feed's next message or the active handler's restatement. No price was wrong.

**Cause.** The stream had no valid symbol, so nothing showed that the standby had the same ids. An unverified standby takes over for its fields only if its last feed gap is the stream's, and its own was later.

**Fix.** A stream without any valid symbol still has the symbols from before its gap. They verify a linked standby if it has each of its valid symbols at the same id, among the ids that
the stream has. That asks for more than the one matching update which verifies it in a moving market. It then continues the stream, without a gap.

**Test.** `RestatementFailover.RestatementOfARestartedStandby*` and `RestartedStandby.PublishesAPartialRestatement*` failed before. `WithExchangedIdsIsNotVerifiedByOneEqualSymbol` guards the
rule. The script exited with 0 in 5 of 5 runs, and with `--control`.

**Cost.** An unverified standby reads the stream's table once more in each comparison, at most every 100 ms.

**Open.** The wait for the next message remains if the stream has valid symbols and the standby none of them, or if a symbol changed during the gap. Continuing on less evidence could show one
symbol's price as another's, and installing the standby's table would drop the stream's fields. Expected to fail: `RestartedStandby.WithoutACommonValidSymbol*`.

**Closed** by [rule 2](../feed-rules.md): only numbered messages and whole snapshots change a stream.
