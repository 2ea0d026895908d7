# `start_after` reported gaps for updates that the ring had

**Found by** an independent model-run test: `start_after_gap_for_listing_below_highest_id.py`, `start_after_gap_if_host_was_ahead_of_standby.py`.

| Symptom | Cause | Fix |
|---|---|---|
| A listing under an unused lower id gave a `symbol_change` gap. So did a writer's crash after a repeated definition | The symbol change position is a conservative hint for snapshots, and the history took it for a fact | The header has a second position, which only a symbol's move or the redefinition of a used id advances. If it is damaged, the first one counts |
| A position beyond the standby's first sequence gave `epoch_change`, although the host had continued | Only the epoch's description was consulted | The position also continues if its record precedes the ring's epoch record, and the host was in its epoch then. The stream's state has that previous epoch, since a host can skip one |

Deciding the first in the reader lost: a record does not show whether its id had another symbol.

**Tests.** `StartAfter.ListingUnderAnUnusedLowerIdIsNoGap`, `WritersCrashAfterARepeatedDefinitionIsNoGap` and `ContinuesFromUpdatesThatTheHostHadBeforeTheNewPublisher`.

**Cost.** 16 bytes in the segment's header, and 16 in each checkpoint.
