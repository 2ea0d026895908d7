# Arbitrating two feed lines without overstating freshness

## Problem

Both publishers read one sequenced UDP feed on two lines. The publisher counts a price's age from the message's arrival
time, so that time must not be later than the true arrival of this or any later update, whatever paused the process.
A hole on one line must not become a feed gap if the other line has the data, because a feed gap makes every instrument
stale for up to a refresh cycle.

## Decisions

**Arrival time.** The time of the `recvmmsg` call is wrong after a pause: a datagram that waited 50 ms in the socket
would look new. `SO_TIMESTAMPNS` is exact but on the wall clock, so a step between arrival and reading changes the age.
We use the start of the last call that found the socket empty, the earlier of the two lines'. Its cost is the apparent age
below: 3 to 5 µs of a 1 ms `max_age`.

**Held data.** One ring indexed by sequence, and a queue of marks, each of which says when the sequences below some end
became known. Bounds only rise, so the oldest mark is the minimum over everything held, and it also carries the timeout
of the first hole. A single "holding since" time is simpler, but with steady loss on the leading line the ring is never
empty, and that time would age until every reader was stale. Every update is copied through the ring, also in order:
that joins a GRO batch into one message, and an empty ring restarts at index 0, so the copy stays in cache.

**The timeout runs on the drained time, not on the clock.** With `now`, a publisher that resumes from a pause skips a
hole whose data is waiting in the other socket. The test of a paused source fails with that planted.

**A full ring pushes back.** A datagram beyond the window stays in its line's receive buffer while the other line is
read. Flushing the ring at once would turn one socket's overflow into a gap that the other socket could have filled.

**Sessions are ordered.** A list of retired session ids does not work: a publisher that never saw the old session would
adopt its late datagram and retire the live one for good. Pure ordering fails when a sender restarts with its clock set
back. So a higher id wins at once, and a lower one wins after it alone has been heard for a second.

**The sender never waits.** A full send buffer loses that line's datagrams. Waiting would let a dead line delay the other.
Its messages hold up to 1,584 updates, one `UDP_SEGMENT` call. The publisher's 256 would need, for two lines to two
unicast publishers, four calls of about 8 µs for every 256 updates, which is below 10M/s.

## Measurements

`live_feed_bench`, loopback, MTU 1500, both lines, unpinned on a shared 32-vCPU machine, one 3 s run each. No update was
lost and every digest matched. Ranges are over the two receivers.

| Offered | Lines | Schedule to reception, p50 / p90 | Apparent age, p50 |
|---|---|---|---|
| 2M/s | Multicast | 12-13 / 16-17 µs | 2.7-2.9 µs |
| 10M/s | Multicast | 19-20 / 27-34 µs | 4.1-4.5 µs |
| 10M/s | Unicast | 24-31 / 36-47 µs | 4.8-5.1 µs |

Unpaced, the sender is the limit: 36M/s to one unicast receiver and 31M/s to two by multicast, generation included.
`furlong feed` at 10M/s with the refresh cycle to an active and a standby publisher: 50.8M updates, no feed gap.

The tests fail for each of these planted bugs: a heartbeat while something is held, the release time as a held update's
arrival, the poll time as arrival, the timeout on the clock, any other session id adopted, updates not validated.
