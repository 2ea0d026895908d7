# After a reload, a receiver sent heap memory as cookies

**Found by** an independent model-run test of release 0.4.0: `distribution/reload_during_transfer_sends_out_of_bounds_memory.py`.

**Symptom.** A unicast receiver that waited for a snapshot reloaded a file with more hosts. Its requests to those had 8 bytes from beyond `ServerDirectory::peers_`.

**Cause.** The selector of servers followed a reload in `poll`, and the directory only when a datagram arrived.

**Fix.** `Receiver::poll` updates the directory first, as `on_datagrams` does.

The other tables by host index were read for the same mistake. The list only grows, and changes only between two calls, also for joining hosts and in the sites' views.

| Table | Follows the list |
|---|---|
| The recovery server's budgets, queues and base sequences | At the start of `on_datagrams` and `poll` |
| The rotation's hosts | In `review_hosts`, before any new index is used |
| The decoder's addresses | Before each lookup |
| The sets of refusing hosts, and the counters for each host | They have room for the limit of 1,024 |
| The link's sources and assemblers, and the leases | They are keyed by address |

**Test.** `ReceiverTest.PollFollowsAHostListThatGrewSinceTheLastDatagram`.
