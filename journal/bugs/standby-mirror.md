# A standby numbered updates in another publisher's epoch

**Status:** ended by the removal of `mirror_source = "standby"`. The mode was not repaired.

**Found by:** independent model-run tests, and earlier by the audit ([finding J](../audit.md)).

## How it showed

| Script | Symptom |
|---|---|
| `cluster/k3_mirror_gives_one_number_two_contents.py` | Two hosts delivered different fresh bids under one (epoch, sequence) |
| `cluster/differing_standby_of_three_replaces_true_price.py` | One standby's wrong quote replaced the true one on every host |
| `cluster/k8_standby_feed_fault_invalidates_every_field.py` | A fault of only the standby's feed left every field invalid |
| `cluster/quick_restart_under_mirror_leaves_no_active_publisher.py`, `failover/two_mirroring_standbys_do_not_take_over.py` | No publisher was active for over 10 s |
| `guards/enabling_mirror_invalidates_state.py` | Adding `mirror_group` invalidated every field |
| `guards/discarded_table_is_served_from_snapshot_cache.py` | A host installed and discarded snapshots without end |

## Cause

A standby wrote its own feed under the active publisher's epoch and sequences, wherever that feed was ahead. Two processes thus assigned
one number. Digests could only detect a difference after readers had it, and could not tell which copy was true. Standbys also took each
other's copies for the active publisher's progress.

## Fix

Only an epoch's publisher assigns its sequences. The standby's mirror, its grants and the digests are deleted. With `mirror_group`, the
active publisher sends on both groups.

## Tests

`Mirroring.StandbySendsNoLiveData`, `Mirroring.DifferingFeedOfAFasterStandbyNeverReachesReaders`,
`Mirroring.CrashWithImmediateRestartEndsTheEpochWithoutAGap`, `MirrorConfig.RefusesStandbySourceWithTheUpgradeStep`, and
`test_only_the_active_publisher_sends_with_a_mirror` in `tests/cli/test_paths.py`, which fails on 95b4f1a.

The simulation's checker became stricter. Readers of one epoch must agree at once instead of after `max_age`, and an age no longer counts
from a standby's arrival. The tests and the Spin search of grants, digests and hidden crashes were deleted with that behaviour.

Each script exited with 0 in 5 of 5 runs, and once with `--control`. Their wait for `is_mirroring` was changed to `is_standby_ready`,
and `discarded_table_is_served_from_snapshot_cache.py` no longer waits for the standby's bid. That [made it looser](../loosened-checks.md#third-review-of-changed-tests),
so `CorrectedServer.ServesNoCachedSnapshotWithTheCopyThatItDiscarded` replaces it.

## Cost

- A mirror no longer hides a crash or a stall of the active publisher: readers wait for the takeover.
- The active publisher makes two send calls for each batch. Latency was not measured again.
- Wire format 5 and segment format 5. The metrics `is_mirroring` and `updates_mirrored` are gone.
