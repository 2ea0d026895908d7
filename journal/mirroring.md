# Mirroring

**Problem.** Continuation makes a crash cost no update, but readers are still without prices for the takeover timeout, and a dead path
blinds them for as long as it lasts. A second copy from the standby hides both, if the two never give one number different content.

## Decisions

**The standby writes its own feed into its own ring, and its ordinary sender forwards the ring.** The alternative was a private queue
from the feed to the sender. The ring needs no second data path, and a standby whose feed is late or has a gap then forwards the active
publisher's copy without any special case.

**Numbering.** A feed gap takes one number, which a standby without that gap has already given to an update.

| Option | Verdict |
|---|---|
| The gap takes as many numbers as updates are missing | Later numbers agree, but one host invalidates everything where another applies updates, and their servers then differ |
| The standby sends only what the active one has confirmed | Safe, but it hides no crash or stall |
| Every gap starts an epoch | Safe, but a lossy feed would change epochs without end |
| **A grant** | Chosen. The active publisher promises no further gap in the epoch. A gap ends a granted epoch with a continuation, and the next grant waits for 2 s without a gap. Ten gaps in a row cost one epoch |

**Handlers that normalize differently.** No comparison can protect P1 here: a receiver has delivered the first copy before the second
exists. So only daemons on a UDP feed mirror from their own feed. Otherwise the active publisher sends both copies. An upstream that
sends two contents under one feed sequence was noticed only by sampling, and is now by [a digest](stream-digest.md), after delivery; lines A and B have the same exposure.

**Time.** A mirrored origin time is the arrival plus a lower bound of the clock shift, minus the feed's measured lag. A sample raises the
lag only if the stream was first, since otherwise a stall of the active publisher would suspend the mirror when it is needed. A standby that
is cut off cannot know that its feed has just become late, as after any takeover. So the random simulation accepts the arrival at any
publisher in mirrored runs; all but one of the directed tests check against the active one's.

## Comparison

The quiet machine, f1d071e, `bench/network/compare-mirroring`: UDP feed, 2M/s with 10M/s bursts, a takeover timeout of 3 ms. Median
(range) of five runs, from the feed's send; the floor was 30 to 68 µs. No run had a gap or a violation. "Faults" are three crashes, a pause
and a 100 ms cut of each publisher's live traffic, inside bursts. That cut takes both copies of an active publisher that sends two.

| Measure | One path | Both from the active one | Standby's mirror |
|---|---|---|---|
| No fault: p50, µs | 38 (30-39) | 40 (35-51) | 35 (32-38) |
| No fault: p99.9, µs | 192 (161-223) | 241 (176-397) | 202 (178-218) |
| 1% loss: p99.9, µs | 278 (265-330) | 233 (191-332) | 219 (207-244) |
| 1% loss: changes to stale | 305 (225-425) | 9 (8-11) | 16 (12-24) |
| Faults: p99.9, µs | 4,714 (4,069-6,630) | 5,608 (4,270-6,148) | 208 (182-798) |
| Faults: `min_live_fraction` | 0.977 | 0.978 | 0.9998 (0.9991-1.0000) |
| Faults: changes to stale | 8 (6-13) | 12 (5-18) | 5 (1-52) |
| Bytes an update | 28 | 56 | 56 |

All three occupy the same spinning cores: the mirror's sender takes that of the standby's feed thread. Busy time was not measured. The
mirror misses "nobody stale", and 200 µs by 4% at the median.

## A restarted publisher's backlog

In five alternating runs of `mirror-failover` on a quiet machine, the p99.9 was 259 to 888 µs against 85 to 153 µs at ff4d157. The late updates
clustered 30 to 40 ms after each crash, and 15 ms after the pause. Since a crashed writer resumes, it repairs some 300,000 updates, and every other host got them twice
on top of the burst: as a multicast repair, because a recovery host had asked, and from its sender, which forwards its ring. A plain host decoded 2.5M duplicates, against 86,000.

Now a hole that is over 131,072 updates old is multicast only if two hosts ask, and a standby begins to forward only once it is fresh. The two were not measured apart.
Five more pairs, on a machine that became busier during them:

| Build | p99.9, µs | Changes to stale |
|---|---|---|
| ff4d157 | 232; 3,393; 191; 3,462; 3,599 | 51; 11; 51; 29; 21 |
| db40903 | 348; 180; 168; 3,309; 7,258 | 1; 5; 0; 4; 44 |

Three pairs at f81e599 on a quieter machine gave 633, 235 and 160 µs against 232, 148 and 162, so it is still the slower one.
A smaller cluster remains about 25 ms after a crash, and was not traced.

## What failed

On a busy development machine, one or two runs each, so the sizes are rough.

- The first version was stale for 138 ms after a crash. The new standby lagged its feed: page faults of the retained feed took 40% of its
  thread for the first 2M updates. Allocating it in the background took `min_live_fraction` from 0.954 to 0.994.
- The standby spent 9% of its thread comparing its feed with its own copy in the ring. It now samples the second copies instead.
- Most takeovers still cost 2.5 to 6 ms. The guess was the RTNL lock. A scheduler trace showed the sender taking its 200 µs standby sleep
  between the two roles, and losing its core for 3.8 ms. It no longer sleeps.
- The simulation found that a host entering an epoch took the time of its first record as a heartbeat, even of a feed gap: prices were
  fresh at 158 ms, in 2 of 300 seeds.
- Dropping every second copy lost information. Its origin time can be later, because arrival times are lower bounds. A receiver now decodes
  one that is later by `max_age` / 16. This is the suspected cause of clusters of 10 µs stale intervals in the table's runs; the change
  came after them, and only a simulation test shows its effect.

The directed tests catch three planted bugs: a gap within a granted epoch (P1), no lag in the ages (P6), and no comparison of samples (P1).
