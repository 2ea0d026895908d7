# Partial snapshots: numbering continues across epochs

**Problem.** In run 2 on [separate machines](separate-machines.md) a failover took 537 ms, against the 500 of P5. The standby took over after 175 ms. The other 360 ms were a 4.2 MB snapshot crossing two hops to each host, although a few
thousand instruments had changed. With 60 hosts it would have been 250 MB.

| Option | Verdict |
|---|---|
| Compress snapshots | Perhaps 3 times smaller; not enough, and it costs the servers CPU at the worst moment |
| The new epoch replays the old one's tail as updates | Hosts stop at different sequences, so it needs repairs from a dead epoch, and old prices would be delivered as new |
| Chosen: a new epoch continues the numbering, and a snapshot leaves out the entries whose stamp is below the host's position | The cost follows what changed. In run 5 the root sent 5.7 MB in all, including one full table for a rebooted host. |

It landed in 7959fcb. A request names the lineage and the next sequence of the host's table, and the server sends the entries whose
stamp is at least that. A multicast uses the lowest base of all who asked. A new epoch still has its own (counter, incarnation), so no
(epoch, sequence) is reused.

The first version renumbered after a feed gap, so one gap would have disabled it for the day. Making the last gap part of the lineage
removed the renumbering altogether. A feed that reuses a session id with other content would make a host combine two different
tables, so the chunks carry a checksum of the whole table, and a mismatch falls back to a full snapshot. The simulation requires that
this never happens, since the fallback would hide a wrong difference.

At 10M updates/s most instruments change during the takeover timeout, so a crash gains little there. A handover gains most.
