# A remote host started from the old table of a partition

**Found by** an independent model-run test: `core-added-partition-starts-from-old-gateway-table.py`.

**Symptom.** A remote reader subscribed to a partition that its site had not taken for some time. It got the table of that time, was stale, and then had a gap.

**Cause.** The gateways keep the segment of a partition that they no longer take. Their servers answered the new host before they had caught up over the link.

**Fix.** A remote gateway's server answers "pending" to a snapshot request while its table of a partition is over 1 s old, for at most 1 s.

**What failed.** Deciding by the segment's flags: the standby gateway has live heartbeats from the active one, and knows of no loss.

**Cost.** While the stream itself is silent, the first new host of a remote site gets its stale table of a partition 1 s later.

**Test.** `Sites.HostDoesNotStartFromTheOldTableOfAPartitionThatItsSiteHasNotTaken`.
