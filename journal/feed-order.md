# One order for the feed

## Problem

At ff4d157 a publisher inferred restarts from content. `FeedSession`, `FeedCandidate`, `FeedHistory` and `FeedFloor` each ordered sessions in
their own way, with timeouts of 100 ms, 500 ms and 10 s. 20 of 50,000 simulation seeds gave a wrong answer, and two handlers that replayed their
session made 351 of 399 old bids fresh. A replay and a restart under the same id can have the same bytes, so no better heuristic exists.

## Choice

The feed states its session start, sequence and time; `FeedAdmission` checks them without history or timers. `is_earlier` in
`segment/feed_order.hpp` is the only comparison, for publishers, hosts and readers.

| Question | Options | Chosen, and why |
|---|---|---|
| How does the stream know the exchange's sequence, with 0 to n updates a message? | A control record for each message; a sequence in each slot; a step in `Update::reserved` | The step. A slot has no free word, and a record for each message would double the ring traffic. On the wire it takes 4 bits from the source time's offset, which now covers 134 ms instead of 2 s |
| Where do restatements go? | Always into the stream; only if they change the table | The second. Handlers with their own timers then produce the same stream, so one can continue the other |
| How does a reset reach every host? | A message to each; a count in the epoch | The epoch's high bits. The existing fencing then also reaches a host that was down |
| Does a heartbeat open a session? | Always; never; only where it discards nothing | The third. "Never" loses all state when both publishers restart in a quiet market |
| How does a standby get the best delay? | In each datagram; in probe replies | Probe replies, which already convert clocks and cost the data path nothing |
| A rewinding handler | Replace the state once it has caught up; ignore repeats | Ignore them. A replay then needs no mode |

The step made wire and segment format 4 necessary. Without it, two handlers agree only if both have processed the whole day.

## What went wrong

- **The one remaining inference gave wrong answers.** A source whose clock steps back passes a running maximum, which stands still and then
  resumes. `FeedDelay` takes that pattern, if the resumed time agrees with the wall clock, as a new best delay; otherwise a 300 ms step would mean
  minutes of staleness. A standby with a 20 ms slower line and a wall clock 20 ms behind showed the same pattern at the moment that it got the
  stream's best delay (seeds 9001335, 9002772, 9003976: 3 of 4,000). The standstill must now be late by the host's own best delay. A hold between two
  messages of equal time, on a host whose wall clock is behind by that same hold, still looks like a step.
- **A reset forgot too much.** The second line's copy of a message that had arrived before the reset counted from its own arrival (seed 9001587),
  and a late line made a reused session's old numbering fresh (seed 5381). Dropping messages that are older than the reset would lose the opening
  of a feed without a refresh cycle. So they are applied, with the greatest age that their feed time allows. That costs 100 ms after a reset.
- **A test's model had a full table at feed sequence 1,** which the order treats as empty, so its reader rightly refused it. The model now numbers
  its initial table.

- **"Only an update ends a session" left a hole in the order.** A message without updates moved the publisher to the new session, but the stream
  stayed at sequence 1, which any other state may replace. It was the largest class of wrong answers: 4 of 15 in 112,000 seeds. Deferring the
  session to its first update would need a second position in admission. One placeholder for message 1 needs four lines.
- **The best delay had no order.** A publisher that had seen a step ignored every later mark, and hosts lowered theirs only on a reply from the
  publisher. A step count orders them, so merging is one `max`, and both special cases went. It removed 17 of 19 missed deadlines of 112,000 seeds.

## Size

Ordering and admission had 1,168 lines at ff4d157 (`feed_admission`, `feed_session`, `feed_candidate`, `feed_history`, `feed_floor`, `feed_sink`).
They have 568 (`feed_admission`, `feed_delay`, `feed_order`, `feed_sink`). `feed_writer`, which sets the feed steps, adds 104.

## Open

If every host's segment is wiped, the reset count starts at 0 again. A reader that survives at count 3, and at a wrong position, then needs four
resets or a restart. It is blind until then, not wrong, and `describe_staleness` says so. A count from the wall clock needs more than the epoch's 18
spare bits, and would fail with a wrong wall clock.
