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

**What remains.** A C program whose first event spans several calls, before any end flag, has not opted in during that event, and readers get it as in 0.3. That is open (`StreamTest.FirstEventSpansCallsWithoutAnEarlierEndFlag`). A C++ program that builds updates without the
`make_` functions, or another sender of the live feed, must set the flag; otherwise its readers are stale, and `describe_staleness()` names the open event.

**Test.** `EventFlag.FirstEventOfAFeedWithFlagsSpansMessages` failed before. The simulation's `long_events` no longer keeps a flag on the first quote of each item. `StreamTest.EventsSpanCallsFromTheFirstEndFlagOfAnyKind` covers C.
