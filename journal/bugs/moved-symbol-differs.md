# A symbol that moved during a standby's feed gap invalidated its table

**Found by** simulation seed 950092143. It has not been shown on real processes.

**Symptom.** A standby on a UDP feed reported `feed_differs`, and kept no field for 1,024 messages. A takeover in that time lost fields that it had received. No answer was wrong.

**Cause.** [The check for other ids](unchecked-ids.md) counts a symbol from before the standby's feed gap as a difference if the stream has it at another id. It also ran for a feed that all
publishers share, where ids cannot differ and the symbol had moved during the gap.

**Fix.** With a shared feed, only valid symbols are compared.

**Test.** `MovedSymbol.InAGapOfASharedFeedIsNoDifference` failed before, and the seed passes.

**Cost.** None.
