# The documented limits, reread

## Problem

Release 0.1 listed wrong prices as limits. A caveat is no fix, so we reread each "Limits" line, warning and "must" in docs/ and the
public headers, and asked whether it describes a wrong result or a silent loss under the defaults.

## Fixed

| Statement | What happened | Now |
|---|---|---|
| "CSV rows have no identity, so each counts" | Overlapping exports doubled the volume | [Common rows count once](overlapping-files.md) |
| "`NaN` counts as an empty number" | A bid vanished without a message | It is an absent side, with a warning |
| "A child of `fork` must not use the publisher" | The child was a second writer without the lock | `MADV_DONTFORK`: it gets SIGSEGV. A check in each call could give a message, but costs a load in each |
| "Readers are stale for 100 ms after a reset" | The history blamed `feed_late` | The cause is `feed_reset` |
| "Time in which a machine is suspended does not count" | After a resume, old prices stayed fresh for the rest of their `max_age` | [The clock counts it](freshness-and-clocks.md#suspension) |
| "The time column is `time_ns`, `time_us`, `time_ms` or `time_s`" | Seconds under `time_ms` played 1,000 times too fast | [A warning names the right column](overlapping-files.md) |

## No program could detect it

[The simulation's allowances](simulation-exemptions.md) have the pairs of histories for the feed's order and time.

| Statement | One history | The other |
|---|---|---|
| A message that is consistent with the feed's earlier ones counts as true | The exchange quoted 101 | The handler made 101 of 102 |
| A delay since the session began is invisible within `feed.clock_tolerance` | The feed is 50 ms late | The source's clock is 50 ms behind |
| A heartbeat without a time counts from its arrival; do not make heartbeats from a timer | The exchange sent it now | It waited in a switch, or the handler made it up |
| An unsequenced handler can hide its backlog | The message arrived at the stated time | It was dequeued then |
| A sequence and a session start must come from the exchange | The exchange started a new session | The handler restarted and stamped its own clock |
| The checksum has 32 bits; addresses are not authenticated | The publisher sent this datagram | Something else produced the same bytes |
| Files of release 0.1 have no checksums | The price was written so | A bit changed on the disk |
| Oscillators must agree within `clock_drift_ppm` | The data took 300 µs | It took 400 µs, and this host's clock lost 100 µs since the last probe. A larger error puts data in the future, which resets the bound |
| A hypervisor must not stop the guest's clocks | The machine ran, and nothing arrived for 500 µs | It was paused for a minute of that |
| An answer ages after the call | The order follows at once | The thread is descheduled first |

## Neither wrong nor silent

| Statement | What the user gets |
|---|---|
| The limits of P2 to P5, P7 and P8 | A gap, an invalid field, or a stale or blind status |
| In a partition both publishers are active | True prices on both sides |
| A host that lost its segment can return on a lower epoch | A gap, and never an earlier feed position |
| A switch's MTU is invisible to `doctor` | Loss, and so stale readers |
| A slightly older CSV row, a vendor's code, a DBN id without a symbol, a truncated recording, a stale period that CSV cannot hold | A warning |
| `segment_group`, `size_scale`, overlapping recordings, a payload with padding, a handler without a callback, a nested poll | An error |
| A broken trade stays in the ITCH example's volume; volumes add up across daily files | The stated definition of the volume |
