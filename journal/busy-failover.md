# Failover on a busy machine

**Problem.** P8 held on a quiet machine. On 8 shared vCPUs the audit's soaks missed it in 43 of 2,294 episodes, and ten healthy minutes had 23 gaps.
A trial build logged the cause of every gap, host snapshot, overrun, feed gap and takeover. The runs below had 8 CPUs, which compilers and
other measurements also used, so their load differs and their deadlines say little.

## Causes

| Cause | Evidence | Change |
|---|---|---|
| A reader's own gap was reported as an epoch change | In 61 episodes, 24 late or lapped gaps spanned an epoch without any install, beside 552 within one | It keeps its cause and range. The updates are still lost, to a reader that is slower than a burst |
| A takeover's backlog or a restart exceeded the reorder window | Snapshots at 525,000 to 707,000 updates behind, with 2M in the servers' rings | The window keeps its oldest updates, and later ones are requested afterwards, up to `retained_feed_updates` |
| A descheduled server looked like a saturated link | A partly answered request timed out, with no queue and one to three new holes | Only a hole in live data counts, and not behind the host's own backlog |
| A second feed gap released the held one | A needless takeover gave the stream to the publisher with a lossy feed. It published its gap after 6 ms, and the other took over 3 ms later | Further gaps merge into the held one. If no standby helps, the updates between them are lost too |
| A standby that was cut off returned with a higher epoch | Two episodes of the soaks; reproduced in the simulation only | The publisher that hosts have followed continues its own segment in a higher epoch. They wait three announcements for it |
| A reader was descheduled for longer than `max_lag` | Late gaps with no time spent in replay | By default a pause is no lag, while the replay runs at twice the stream's rate |

Repairs beyond the window are now dropped like live data. That removed the second highest sequence, the rule for other hosts' repairs and the deferred read of the repair group.
A window of 2M updates was rejected for its 96 MiB on every host.

The audit had excused every gap of a reader that was late anywhere in the episode. It no longer does.

## Wrong guesses

- The false overruns were first put down to overflows of the host's own socket. Two versions of that rule left them in place. They ended once holes that a status
  reveals no longer counted: 822 of that run's 857 holes appeared while live data was silent.
- The first allowance for a pause lasted 200 ms. Starved readers then took fewer snapshots, and runs had blind ones. It now decays, and ends with a snapshot.
  The load varied too much to show how much of that was its doing.

## Results

| Run | Before | After |
|---|---|---|
| Audit, `sleeping`, failovers and restarts: episodes with `update_lost` | 8 of 61, one during a stall of all processes | 0 of 43. One reader took 553 ms, and a rebuild spoiled the start |
| Audit, `sleeping`, mirror, drift, default timeout: violations | | 0 in 65 episodes |
| `healthy-short-timeout`, sleeping, beside six intermittent busy loops, 35 s | 45 epochs, 7 gaps | 43 epochs, no gap |
| The same for 90 s | | 133 epochs, 5 gaps |

**"No gap on a busy machine" is still missed.** No host took a snapshot and no feed update was lost. All five were `late`: readers 54 to 90 ms behind, which had
been replaying for 32 to 49 ms. `replay_until_lapped` avoids that kind. All three runs also broke `epoch_stability`. Ten minutes were not run again.

**The longer repair has a cost.** At a constant 10M/s, a linked standby that resumed 1.96M updates behind repaired them while it also caught up with its feed.
One of its readers was live after 1,019 ms, which misses P4. It used to take a snapshot, and now does so once it has been beyond its window for 200 ms.

**Merging gaps probably has one too.** In 40 runs each of `default-socket-buffers --cores=2`, sixteen at a time, both publishers often lost feed. Readers lost 1.4M feed updates
in all at 7fd4cc2, and 0.6M before these changes. Every loss was reported as a feed gap. A few runs dominate both sums, and the change was not measured alone.

## Linked handlers at 10M/s

Both the audit and the product had a part in seed 2014's `feed_silent`. One run of 7 episodes each:

| The audit's handler | Feed, M/s | Longest `feed_silent` after a pause |
|---|---|---|
| One datagram a system call | 6.6 | 2.0 s; once also without a pause |
| `UDP_GRO` | 9.9 | 2.0 s |
| Also one `publish_batch` for each send | 9.5 | 1.0 s |

In the second form, 43% of the standby's feed thread was in `publish_batch` itself, which spins for the lock that it shares with the follower. A handler whose sockets never
become empty passes old arrival times, which is `feed_silent`. Larger calls let its parsing overlap with the follower. The lock remains.

## A differing copy while a publisher stalls

One case was detectable. A send carried only the digest before its first update, so a publisher's last send before a stall was dropped as a duplicate and never compared.
It now carries the digest at both ends, in what was padding.

The other is not. The active publisher stalls before it reads message n, and the standby sends X for it:

| History | In the stalled publisher's socket | Required after `max_age` |
|---|---|---|
| 1 | X | Fresh: a mirror hides a pause |
| 2 | Another value | Not fresh |

Every running process gets the same bytes at the same times in both.

## Speed rows

No attempt was made at these. Two runs of `mirror-failover` had 8 and 3 changes to stale, and a p99.9 of 221 and 328 µs. One of `full-scale` had a failover of 301 ms
and no blind reader. The earlier blind reader of 26 ms was not traced.
