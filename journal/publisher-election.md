# Which publisher may be active

## Problem

At 7e4c913 the highest epoch won, whatever it held. A standby with a late feed took prices back, an empty one replaced a complete
state, and a failed link between the publishers made epochs alternate. Of the 17 first tests of `Election` and `ParallelSessions`,
15 fail on that product; the other two guard behaviour that was right.

## Decisions

**Hosts still follow the highest epoch.** Letting them rank epochs by quality was rejected: two hosts could then disagree for
good. Instead a host refuses to go back, and the better publisher takes over again. That is a continuation, so the hosts that
refused lose nothing.

**Completeness is one number,** the feed sequence after the last gap. A gap invalidates everything, so the table with the earlier
one has every valid field of the other. Merging two tables was rejected, since a merged volume has no feed position.

**A loss of the active publisher is first a handover.** Publishing the gap and supplying the state afterwards costs every host a
snapshot, and remains the fallback. The first hold was 10 ms, which was below the round trip on separate machines.

**Witnesses are asked.** Announcements at a fifth of a 3 ms timeout would load the sender thread all the time, and a cluster whose
only recovery servers are the publishers' has no third opinion in them.

**A stall is what the stream owes.** The old timer restarted whenever the feed was silent for half a timeout, so a heartbeat every
40 ms disabled it. It now starts at an update that the stream lacks, or at a second heartbeat.

**Only silence has the short timeout.** Lag under it would make a network with 5 ms of delay alternate for ever.

## Guesses that the simulation refuted

| Guess | What happened | Rule now |
|---|---|---|
| A session that starts after the host's last data is a restart | A feed 20 ms late opened a session that was 20 ms old | A restart of a session younger than 750 ms waits 800 ms, since the delay can still grow |
| A process can remember superseded sessions | A restarted publisher heard only the old sender | The epoch names it |
| A backoff of 200 ms ends alternation | Each publisher was better by another measure, or one could not send its probes | An undone takeover backs off for 4 to 64 s; a publisher that hears nobody stops trying |
| Equal session and sequence mean equal content | A handler with other ids joined a silent feed | No continuation without a compared update |

## What no program can tell

A feed that restarted under its session id while no publisher ran, and whose opening nobody saw, looks exactly like a late one.
Hosts wait 10 s without prices and then accept it. So a feed that is later than that, at a publisher that joined in mid-session,
can take prices back. Waiting for ever would leave readers blind after a true restart.

Unsequenced feeds without source times give no order between two publishers' quotes. Only their symbols, volumes and statuses are
then compared.
