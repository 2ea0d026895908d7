# A time range or a replay showed a part of an event

**Found by** listing every place that cuts a trace or inserts an update into one.

| Symptom | Cause | Fix |
|---|---|---|
| `--from` opened with, and `--to` ended with, a trade without its quote | An event's updates can have one source time and several scheduled times, as in DBN. The range compared only the latter | The rest of an event is on the side of its first update |
| After a recorded snapshot, a replay ended an event at a new symbol's definition | It restates that symbol's defaults there, and those refreshes ended the event | They continue it if the definition does |

**Tests.** `TimeRangeInsideAnEvent.*` and `FlatTraceAfterASnapshot.DefaultsOfANewSymbolDoNotEndTheEventOfItsDefinition`.
