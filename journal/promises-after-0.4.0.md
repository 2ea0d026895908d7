# Promises added after bfa04fb

Commit c74142a4, from its changes to `docs/`, `README.md` and `include/`. The selection and wording are model-labelled. Nothing in this list was checked against the implementation.

A source is a page of `docs/` or a public header. The ids continue the style of the list for bfa04fb.

## T. Partitions

| Id | Promise | Source | Condition or limit |
|---|---|---|---|
| T1 | Every guarantee holds for each partition; one that is overloaded or fails over leaves the others fresh. | guarantees, partitions | No order between two; an event that spans them is one event in each |
| T2 | A symbol's partition follows from the symbol alone, so a prefix misses no new listing. | partitions | Boundaries, or the documented hash of the root |
| T3 | A publisher refuses another partition's symbol with `kInvalidSymbol`, and that id is invalid. | partitions | |
| T4 | Processes with different partitions ignore each other's datagrams, and their readers are not live. | partitions | Until all have restarted |
| T5 | A host receives a partition while it is pinned or a reader needs it, and leaves and deletes the segment 5 s after the last. | partitions | Looks every 100 ms; publishers and recovery hosts always have theirs |
| T6 | No reader can stall the receiver by its demand; without multicast, the others stop sending when the lease ends. | partitions | |
| T7 | A reload changes a host's `streams` and `pinned_partitions`. | partitions | A change of the partitions needs a restart |
| T8 | One sender feeds the whole stream with the program's own ids; its feed gap is one in every partition. | partitions, feed_sender.hpp | Ids below the sum of `max_instruments`; a full partition gives `kInvalidInstrumentId` |
| T9 | If an id gets a symbol of another partition, its former symbol is invalid. | partitions | Snapshots with it are followed by a `feed_gap` |
| T10 | `handover` and `reset-feed` on the stream's name act on each partition; `top`, `events` and `doctor` show each. | partitions | |
| T11 | A program for one partition runs unchanged; handles count across partitions, and a backlog in one does not hold up the others. | partitions | A large snapshot or a new mapping takes the thread |
| T12 | Each event names its partition and has that one's epoch and sequences; fresh queries depend only on the instrument's partition. | partitions, events.hpp | |
| T13 | `kLive` means that every subscribed partition is live; `on_status` repeats when a further one expires, after `on_partition_status`. | partitions | Also live with none subscribed |
| T14 | `start_after_partitions` continues each partition; one without a position starts with an `epoch_change` gap. | partitions | |
| T15 | An added partition is a pending addition, and counts for the status from its first snapshot or once blind after 1 s. | partitions | |
| T16 | A subscriber may start before the daemon and outlives a change of the partitions, with the same handles. | partitions | Each new partition starts with an `epoch_change` gap |
| T17 | A conflating subscriber has a queue and an equal share of a poll for each partition. | partitions | |
| T18 | `record` writes `FILE+INDEX` and exits if the partitions change; a backtest plays them together and refuses files of two rules. | partitions, backtests | A partition without a file is stale |
| T19 | Only fresh partitions share a Python batch, which has each one's epoch. | c-and-python | |

## W. Sites

| Id | Promise | Source | Condition or limit |
|---|---|---|---|
| W1 | A remote site has the same guarantees with its own `max_age`; its ages are upper bounds. | guarantees, sites | `min_link_delay` is true; ignored for a round trip below twice it |
| W2 | Only gateways talk to another site, and one copy crosses the link; repairs and snapshots of hosts stay in their site. | sites | Two with `link_copies = 2`; 1.2 to 2.5 times the stream |
| W3 | A single loss on the link costs no round trip; others are repaired by the home gateway. | sites | One parity datagram for up to eight |
| W4 | If a home gateway is silent or behind for 100 ms, the remote one changes to another and repairs the hole, without a gap. | sites | Ring holds 100 ms and three round trips; no delay with `link_copies = 2` |
| W5 | A remote gateway that is mostly stale for 500 ms changes to a home gateway with newer data. | sites | |
| W6 | If the active remote gateway is silent for 100 ms or has lost the link, another takes over; of two active ones the higher address steps down. | sites | |
| W7 | A cut or narrow link makes the remote site stale, then blind, and does not affect the home site. | sites | Repair for 700 ms or eight round trips, then a snapshot |
| W8 | After a publisher's failover the remote site enters the new epoch like any host. | sites | |
| W9 | A partition crosses the link only while a remote reader needs it or a remote host pins it. | sites | |
| W10 | A reload adds or removes a site or a gateway; `doctor` on a remote gateway fails if it hears no other. | sites | A `[[sites]]` change needs that site's restart |

## J. Joining hosts

| Id | Promise | Source | Condition or limit |
|---|---|---|---|
| J1 | A machine in a `subnet` joins with the same file, is known to every host in about 100 ms, and forwards and repairs like a listed one. | operations | Needs a key and a recovery server; exactly one address in the subnet |
| J2 | Hosts that join and leave cost the others no gap. | guarantees | |
| J3 | A host that is silent for 3 s has left and no longer counts toward 1,024; while no recovery server answers, none joins or leaves. | operations | `joined_hosts` counts leases |
| J4 | Only configured hosts and members may send or ask for data; a join needs a cookie of the last 1 to 2 s. | configuration, wire-format | A control message can be accepted once more after a host rejoins |
| J5 | A reload applies a change of `subnet`. | operations | |

## M. Racing threads

| Id | Promise | Source | Condition or limit |
|---|---|---|---|
| M1 | The mirror thread hides a pause of any one thread of a publisher or receiver. | mirroring | Until a hole, feed gap, epoch, invalidation, irregular definition, or a quarter of the ring; not inside an exclusive write |
| M2 | While the publishing thread has not polled for 40 µs, the sending threads publish the UDP feed. | mirroring | Not a linked handler, file, generator or `age_from = "arrival"` |
| M3 | There is still one ring with one content for each number, and the writer alone keeps the table. | mirroring, guarantees | The writer waits after nearly a lap for a thread that is paused in slots |
| M4 | `mirror_thread_updates` counts what another thread wrote; `mirror_thread = false` saves the core. | mirroring | |

## D. Depth of book

| Id | Promise | Source | Condition or limit |
|---|---|---|---|
| D1 | A book has a quote's sequence, freshness, snapshots, failover, recordings and backtests. | depth | Up to 20 levels a side |
| D2 | `get_fresh_book` gives the book of a whole event, best level first, or nothing. | depth | `get_last_book` can be partial |
| D3 | A reset empties the book, which is fresh after `level_count` levels; size 0 removes a level; a full side drops its worst. | depth | |
| D4 | Before its first reset, and after a feed gap or invalidation, a book is invalid until the next reset. | depth | Levels are still delivered |
| D5 | The refresh cycle restates each book as one event, without more traffic than without books. | depth | It takes longer |
| D6 | A reset above `book_depth` gives `kInvalidKind` and invalidates the book; depth 0 drops the kinds and uses no memory. | depth | |
| D7 | `emit_book_changes` and `OrderBook` send removals first, and the level that enters the depth. | depth, order_book.hpp | |
| D8 | DBN MBP-10 and MBO give books, invalid after a possibly bad or contradictory record; merged CSV books follow the file of the last reset. | depth | Needs a `book_depth` |
| D9 | The ITCH example invalidates the quote and book for the session after a message that contradicts its orders. | publishing | |

## N. Replay into the live stream

| Id | Promise | Source | Condition or limit |
|---|---|---|---|
| N1 | A subscriber with a recording gets recorded, ring and live updates exactly once each, with their live epochs and sequences. | recordings, guarantees | Symbols added meanwhile get no recorded updates |
| N2 | It starts after `start_after`, else at the start time, else after the recording's first snapshot. | recordings, recording.hpp | |
| N3 | Nothing replayed is fresh, and the subscriber has no state until its first snapshot. | recordings | |
| N4 | Whatever the recording lacks is a gap; it waits up to 2 s for the recording to reach the ring. | recordings | No snapshot follows that gap |
| N5 | `conflate`, unreadable files, and a recording of selected symbols, another stream or an earlier release are refused. | recordings, recording.hpp | With partitions, one subscriber each |
| N6 | `--trades-only` records trades and gaps; nothing is fresh in its backtest. | recordings | |
| N7 | An event that spans `--from` or `--to` counts as before it. | recordings | |

## X. Changes to earlier promises, and the rest

| Id | Promise | Source | Condition or limit |
|---|---|---|---|
| X1 | A standby takes over at once if the active publisher's host reports that its process exited. | architecture, configuration | That host's recovery server runs; the standby can continue |
| X2 | At 10M/s a linked handler's crash or handover delays other hosts by at most 33 ms, a failed host by 113 ms, without a lost update. | README | Measured, not a bound |
| X3 | A publisher whose stalls keep readers stale for 1% of the time is replaced; a restarted one starts with the active one's tolerance. | architecture | A witness answers; first 32 s |
| X4 | A standby without a feed gap copies a stream that has each of its fields again; a rewind replaces only a stream that lacks a field. | architecture, publishing | The feed has trade summaries |
| X5 | After `publish_feed_gap()` that process never uses an earlier table; readers keep the gap once every handler has called it. | publishing, publisher.hpp | Weaker than F30: another handler may supply its prices |
| X6 | No failover or rewind undoes an update of the kind `kFeedGap`. | publishing | |
| X7 | A first event that is left open without `set_event_ends` returns `kUndeclaredEventEnds`, and is not fresh until it ends. | feeds, publishing | |
| X8 | A linked handler's heartbeats ahead of the stream cause a feed gap only after `publish_feed_gap()` or a refused call. | feeds | Or at its position before a reset |
| X9 | The backlog of a takeover, repair or receiver's restart is replayed if that ends within three times its age. | client-api | Default `max_lag_ns`; the last two within 1 s |
| X10 | A refused hole ends in a snapshot after 100 ms (root) or 400 ms; a host requests nothing of live data that is merely late. | packet-loss | |
| X11 | Stage delays, busy fractions, the peak rate and three alerts show which stage was late and which limit is near. | runbook, operations | Sampled at most every 50 µs |
| X12 | The Java and Rust examples build as shown without packages, and follow bursts of 10M/s. | c-and-python | |
| X13 | `FurlongHandler` and the C options can grow: fields beyond `handler_size` and `struct_size` count as zero. | c-and-python | |
| X14 | A sleeping daemon lowers its nice value by 10 if it may. | install | |
| X15 | A reload refuses a change that it cannot apply. | operations | It applies hosts, streams, `forwarding` and `subnet` |
