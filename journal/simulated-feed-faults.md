# A simulated feed that makes mistakes

**Problem.** The [simulation](simulation.md) passed 100,000 seeds on a product in which a restarted feed gave one symbol another's
bid. Its feed never misbehaved, a reader that was live without prices passed, and the first missed deadline ended a run.
[docs/simulation.md](../docs/simulation.md) lists the fault kinds and rules that were added.

## Design

| Choice | Reason |
|---|---|
| The checker keeps every run of the sender that explains a reader's events, and fails when none is left | After a restart under the same id, a feed position names several runs. Asking the product which one it means would trust the product |
| Each seed draws a subset of the kinds | One kind can prevent the state that another needs: a refresh cycle hides a lost field |
| A liveness violation is recorded, and the run continues | It would otherwise hide a later wrong answer |
| What a publisher "has" is computed from what its line delivered | It is then independent of the publisher's tables |

A seed takes 80 ms, against 58 ms before. No function has more than 7% of the profile.

## What it finds at 7e4c913

`furlong-simulate --only KINDS --count 200` at 001e673, which has that product.

| Kinds | Failing seeds | Main symptom |
|---|---|---|
| `none` | 1 | A fresh value goes back in time. The old faults had this all along, and only the rule was missing |
| `symbol_moves` | 200 | A wrong valid field |
| `early_updates` | 144 | A wrong valid field |
| `repeated_trades` | 200 | A wrong valid field |
| `restart_same_id` | 119 | Another run's updates and state |
| `late_feed` | 16 | A value goes back |
| `old_session` | 5 | A value goes back |
| `bad_updates,udp_feed` | 75 | Feed gaps, and readers that are not live |
| `rare_heartbeats` | 180 | No publisher becomes active |
| `outlier_sequence` | 105 | Not live after the faults |
| `lower_session_id,udp_feed,no_refresh` | 89 | The opening is lost |
| `paused_standby,no_refresh` | 14 | A field stays invalid that a publisher has |
| `unequal_lines,no_refresh` | 14 | The same |
| `constant_faults` | 14 | Epochs keep changing |
| `sequence_jumps` | 0 | |

It has no unsequenced or file feed, no sockets and no costs, so it cannot find faults of those.

## Planted bugs

Eight are tests. These seven were planted in the product at e17f07c, with 400 seeds each:

| Bug | Kinds | Failing seeds |
|---|---|---|
| No feed floor | `late_feed` | 49 |
| A standby ignores a difference from the ring | `different_ids` | 108 |
| A more complete standby does not take over | `paused_standby,no_refresh` | 13 |
| No continuation | `clean_failovers` | 400 |
| A feed gap inside a mirrored epoch | `mirror,unequal_lines` | 3 |
| An incomplete snapshot is not reported | `no_refresh` | 21 |
| A host that is ahead does not compare | `unequal_lines,late_feed,mirror` | 3 |

Two other sets of kinds missed the last one. `continuation.pml` finds it and nine others at once. It observes one host, and lets a
takeover continue any prefix of any epoch, which stands for any number of standbys. Searches with three epochs of three sequences, or
with four epochs, did not end within a minute, so the tests search three epochs of two sequences, and two of three with a mirror.

## Bugs found in the new code

| Symptom | Cause and fix |
|---|---|
| Another symbol's quote was fresh | A feed gap hid that an id changed its symbol, and the old symbol came back. A definition without the refresh flag now clears what an id got while its definition was invalid |
| Another handler's ids were continued | After a snapshot only quotes were compared, and after a step-down nothing. Every built-in kind is now compared, and nothing is continued without a match |
| Prices went back on a wiped host | The floor was in the segment. The reader now holds its position for 500 ms |
| A superseded session returned | Only one process remembered it, and only one id. The stream now carries it, hosts remember eight, and a lower id without an opening waits 10 s |
| A restarted, empty publisher beat a ready standby | The standby's start delay or backoff was longer than the other's wait |
| Epochs changed for ever | A publisher that nobody could hear still heard announcements, and counted them as contact |

## Wrong guesses

- Trusting a table when nothing could be compared, to save its state, gave wrong content in 44 of 20,000 seeds, which the checker
  excused as undetectable. It was a choice, and is gone. The price: a standby that restarts in a silent feed is not ready.
- The first ordering of sessions by id raised "not live" from 7 to 52 in about 4,000 seeds, because a gap after an opening counted
  as no opening.
- Several failures looked like the product's and were the model's: a sender whose opening arrives after
  another session's is, by all evidence, the later one.

## What remains

| `furlong-simulate` | Commit | Wrong answers | Liveness violations |
|---|---|---|---|
| `--seed 2000001 --count 50000 --without restart_same_id,lower_session_id` | e33d0ea | 0 | 11 |
| `--seed 3000001 --count 50000` | 916b04b | 19 | 39 |

In 17 of the 19 a fresh value went back in time, as in seed 3030159. In seeds 3011887 and 3017789 a valid field was wrong.

All 19 have a feed that restarts without raising its session id. Their logs were not read; earlier ones like them also had a late
line, loss or a publisher's restart.
Each publisher counts restarts by itself, so two of them share no order of such sessions, and a restart whose
opening was lost can arrive at exactly the old position. Only a rising session id gives them that order.

The liveness violations with rising ids are mostly of three kinds: a rare feed leaves a standby nothing to compare; two or
three one-way link failures let the publishers displace each other; and a partial snapshot is refused, whose cause was not found.
The full snapshot then follows.
