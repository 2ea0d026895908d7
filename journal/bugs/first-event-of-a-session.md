# A session's first event can show in part (open)

**Symptom.** A feed marks the ends of its events, and its first event with a quote, a trade or a user value spans several calls or datagrams. Each of them is then fresh by itself.

**Cause.** A feed need not have flags, so the publisher ends an event with each message until it has seen one. Up to that point, the two kinds of feed make the same calls.

**Options.** A key of the cluster file could declare the kind. If its default were "has flags", a program of 0.3.0 that sets none would never be fresh, and no start-up check could tell it why.
With the other default the bug stays. A flag for "continues" decides each update by itself, and would also fix [the refresh inside a replayed message](refresh-inside-replayed-message.md). It is not built.

**Test.** `EventFlag.FirstEventOfAFeedWithFlagsSpansMessages`, expected to fail.
