# A refresh ended an event that had an invalid update

**Found by** reading `FeedSender`, whose refresh cycle must know the events as the publisher does.

**Symptom.** An event spans calls, and one call ends with an invalid update, such as a level in a stream without books. A refresh could follow that call, so readers had the event's trade as fresh without its quote (P9).

**Cause.** The publisher's replacement of an invalid update continues the event if the original does. The cycle applied a replacement that always ended it.

**Fix.** Both use `make_publishable`.

**Test.** `FeedSenderTest.RefreshWaitsForTheEndOfAnEventThatHasAnInvalidUpdate`.

**The same in the publisher.** A definition whose id is too high invalidates the id that has its symbol. `SymbolDirectory` built that invalidation with an end flag, which ended an event of several messages.
It now keeps the original's (`EventFlag.DefinitionWithTooHighAnIdDoesNotEndItsEvent`). The router's random test had compared the flags of its input; it now compares the tables' open events in both directions, and fails without this fix.
