# Finding differing copies under a mirror

**Problem.** A faulty feed can give two publishers different content for one message, and a mirror then gives two hosts different
content for one sequence. The standby compared each update that it had mirrored with the active publisher's copy. The simulation kept
finding histories in which that comparison never happened, and the hosts differed for the rest of the epoch:

| Seed | Why the update was never compared |
|---|---|
| 20007254, 22002973 | A burst lapped the standby's ring and its retained feed first |
| 23002246 | The standby crashed 0.2 ms after it had sent its copy |

## Options

| Option | Verdict |
|---|---|
| Keep the standby's copies until they are compared | Covers neither a crash of the standby nor a lapped ring of the active publisher |
| Count an update that can no longer be compared as different | With small rings, it lost fields in 78 of 1,000 runs whose feeds were equal |
| The active publisher ends the epoch when a standby stops reporting its progress | One more message and timer, and an epoch for each stall of a standby |
| A checksum of each datagram's content | A host that loses the second copy checks nothing |
| **A running digest, which every host checks against every publisher** | Chosen |

The digest is cumulative, so a check that is missed is only late. That makes the property independent of ring sizes, loss and crashes.
It removed the standby's comparison, its requests for lost copies, its limit on writing ahead, the count of uncompared updates in a
continuation, each host's record of where its copies came from, and the rule against continuing a possibly split epoch: 92 lines of
src/protocol, net. The last of these had also cost a gap with three publishers (seed 20000849).

The hash is linear, with odd factors: five multiplications an update, outside the chain of one multiplication from update to update. It is
no defence against a forger. The writer computes it after a commit has become visible, and only in a cluster with a standby's mirror. In
a profile of a 10M/s burst it was 1 to 3% of a writer's thread. The data header grew from 64 to 72 bytes, which still leaves 58 records in a
datagram of an Ethernet frame.

## What the first version missed

Each was found by a sweep of `udp_feed,mirror,different_datagram` and further kinds.

| Failure | Fix |
|---|---|
| Two standbys mirrored different copies after the active publisher had crashed | Every sender carries its digest, not only the active one |
| A host entered a continuing epoch, and was fresh with its own copy until the first datagram's check | The continuation has the digest, and a host checks it before it enters |
| A snapshot of only the changed entries did not fit the host's table | With a standby's mirror, snapshots are whole. A server has no digest for the host's older sequence |
| The standby's epoch began with a feed gap, and without a refresh cycle 13 of 3,000 runs lost fields | It started from its own table, which was [wrong](#the-standbys-table-after-a-difference) |
| A restarted host had its copy from before, and a heartbeat made it fresh before the check | A digest is checked before the data that carries it |
| A snapshot came from the server of a crashed standby, which had the other copy | After a snapshot, a host is stale until a publisher's digest has matched |
| A host followed the stream through repairs alone, and got no digest | Statuses carry one too |
| A standby dropped the state that it had copied from the stream, when one datagram differed | Only a linked handler can have other ids |

After the first four, 6,000 seeds of `udp_feed,mirror,different_datagram,quiet_market,no_refresh` had no violation. The checker's allowance shrank
too. It had waited during any impairment of the network and while any publisher was down. It now waits only while live data between
publishers is impaired, or a publisher is paused. Leaving out a paused writer was wrong: it writes its copy only when it resumes, and no check can precede that.

## The standby's table after a difference

a1d66fa removed the feed gap to satisfy P7's check, on the guess that either copy is as good as the other. The audit then gave the standby an older quote,
which replaced the stream's true one on every host in 5 of 5 episodes. The simulation had passed because it accepts either version, and asks only that the
readers of one epoch agree. The gap is back. The same fault had a second way: a standby that had only compared the differing update reported
`feed_differs`, and still published its table at a later crash. With a shared feed, its table is now invalid until 1,024 messages have had no difference, and then a copy of the stream's. Two
directed tests count fresh answers with the standby's version.

Not chosen: invalidating only the instrument that differs, since a digest does not name it. Nor is the active publisher's table invalidated. Its own wrong
copy goes unnoticed without a mirror too, and a faulty line of the standby would otherwise cost the whole state. Without a refresh cycle, 5 of 600 runs with
differing datagrams end with invalid fields: the active publisher crashed, or the market stayed quiet, so that it had not yet passed the gap.

The next audit found three more faults.

| Fault | Cause | Fix |
|---|---|---|
| One differing datagram left the standby unready for the rest of the epoch | The comparison ended at the first difference | The 1,024 messages above |
| With linked publishers and a file that names a UDP feed, the other hosts stayed blind | They waited for a digest, which linked publishers did not send | They send one if the file says so |
| A recording kept the wrong quote after its host had been corrected | Within an epoch, a subscriber's snapshot compared only sequences, and so listed no changed instrument | After an install it compares the content too |
