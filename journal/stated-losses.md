# Stated losses: an exchange between publishers, and its removal

## The rule now

`publish_feed_gap()` is one handler's loss: its publisher writes the gap at once, and never copies or continues a table from before it. And a loss of every handler is a `kFeedGap` update in a numbered message.
Both are functions of one publisher's own calls, so no partition, crash or restart can lose one.

The exchange below could not be made safe. A statement without a number is known to one process, so a partition or a crash can always hide it ([bug](bugs/unannounced-stated-loss.md)).

| Option | Verdict |
|---|---|
| Hosts store the stated sequence, and refuse a table without it | More code in every host, and a standby that is cut off still has no effect |
| Keep the name for unsequenced feeds only | No compiler or start-up check can tell which feed a later call will belong to |
| Treat the call as a refused one | Built, and undone: two handlers that stated one loss 10 ms apart each copied the other's table, and the old price stayed fresh without any fault |
| Another name for the local meaning | Built, and undone. It alone fails at compile time, but it also breaks every unsequenced caller, for whom nothing changes |
| **The same name with the local meaning** | Chosen. The first such call of a sequenced feed with a standby logs a warning, and the start-up error that every linked handler of 0.3 gets names the change |

The cost: a program of 0.3 that ignores both, and reports an upstream loss in one handler only, has that loss supplied by the other handler's earlier prices.

It deleted the exchange, a bit of the feed mark and a 5 ms timer. The simulation's rule is again that a loss which every handler has stated is a feed gap, and its rule of completeness no longer trusts a publisher's own account.
`LocalLoss.*` and `GapUpdate.*` replace the `StatedLoss` tests. The case of `LossWithSnapshot` under [Cost](#cost) remains, but only if both handlers state the loss.

The rest describes the exchange.

## Problem

[Rule 2](feed-rules.md#2-the-stream-is-a-function-of-the-numbered-messages) made `publish_feed_gap()` a loss of one publisher, which another may supply. Scripted clusters showed a fresh price from before the loss in three cases:

- Only a standby calls it. In 0.3 every reader got a gap, so this changed silently.
- A jump follows the call directly, and the publisher guessed that the two were one loss.
- The handler restarts. It has forgotten its statement, and copies or rebuilds a table without the gap.

## Options

| Option | Verdict |
|---|---|
| Delete the function | Safe, but the compiler cannot tell a sequenced use from an unsequenced one, so every caller breaks |
| A statement starts a generation | The position can go back, and a handler that states an old loss while it rewinds resets the stream |
| The standby takes over with its gap | It needs the election, and a standby that is behind must freeze its host's segment |
| The other publishers state the loss at their own position | Each statement is then later than the last, without end |
| **Publishers exchange the highest stated sequence** | Chosen: one number that never decreases in a session |

## Rule

A publisher announces its stated sequence to the others before it writes the gap, and then every 5 ms. Each keeps the maximum. Once its feed has reached that sequence, its table has a feed gap there or later,
and it neither copies nor continues a table without one. One bit of the feed mark says that the session has had a stated loss. A publisher without a stated sequence takes the last gap of a marked state as the bound:
its own segment, or the status by which its election judges the stream.

The bound was first announced too. Seed 3386 with `reported_losses` showed the cost: the last gap was that of a later snapshot, so a restart gave every reader another gap.

Only the segment counted at first. With real processes and no partition, a standby that was down during the loss then rewound, was more complete, and took over within 25 ms, before it had installed the stream's table.
The restarted active publisher had only a bound, and so announced nothing. The same happened after both publishers lost their segments. In a quiet market the bit was also cleared by the older mark of a stopped
standby's server, which has the same sequence; merged marks now keep it.

## Cost

- A stated loss is never supplied by another handler, as in 0.3. A handler that knows which message it lost skips its sequence.
- The ITCH example stated a loss only to load a later snapshot. Before the first message, `load_snapshot` now accepts that by itself.
- A standby does not copy a table whose snapshot is exactly at the stated sequence, because that could precede the loss. It stays `state_incomplete`, so a takeover costs a gap
  (`LossWithSnapshot.*`, expected to fail). Seed 3700288 with `reported_losses,handler_snapshots` is probably the same. `has_segment_stated_loss` could accept such a table if the loss is another publisher's.
- [A loss that no other publisher hears of](bugs/unannounced-stated-loss.md) can still vanish.

## Tests

Five `StatedLoss` tests failed before, for either handler. The simulation's rule was "a loss that every handler has stated is a feed gap", and is now that for any running handler. Its rule of completeness counts from the moment at which
a publisher learned of a stated loss. A late standby need not supply a table while any publisher has a stated sequence; before, that ended with the process that stated it (seed 3256).
