# A session's first event showed in part

**Symptom.** A feed marks the ends of its events, and its first event with a quote, a trade or a user value spans several calls or datagrams. Each of them was then fresh by itself.

**Cause.** The publisher ended an event with each message until it had seen a flag. Up to that point, a feed without flags and one inside its first event make the same calls, so no rule is right for both.

| Option | Verdict |
|---|---|
| A flag for "continues", and every other update ends its event | Every event of an existing feed that clears `kEndOfEventFlag` would be split, not only the first |
| A key of the cluster file that C programs must set | Exact, but every C publisher of 0.3 fails at start-up, and those without flags gain nothing |
| A call with a flag in it is taken literally | Two handlers may divide the same messages into other calls, so the stream is no function of the feed |
| **The flag is taken literally** | Chosen. The `make_` functions set it, and the documented C code sets `flags` |

**Fix.** Admission, the feed mark and the refresh cycle lost their detection. A zeroed C update has no flag, and such programs exist, so the C API ends an event with each message until the
program's first end flag, of any kind of update. A definition precedes every quote, so that is normally its first call.

**Second fix.** That still guessed for a C program's first event, and a C++ program without flags became stale with no error. Now flags are literal in both languages, unless the program calls `set_event_ends(kEachMessage)`.
No compiler sees a missing flag. So until a program has declared either way, or has ended a market event, a call that leaves an event open returns an error and logs the remedy. Its updates are published, since a refusal would cost a correct program a feed gap.
A default of `kEndOfEventFlag` in `Update` was rejected: it silently splits the events of a program that only ever adds the flag.

**Test.** `EventFlag.FirstEventOfAFeedWithFlagsSpansMessages` failed before. The simulation's `long_events` no longer keeps a flag on the first quote of each item. `StreamTest.FirstEventSpansCallsWithoutAnEarlierEndFlag` and its neighbours cover C.
