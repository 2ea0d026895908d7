# The repair group ignored the budget of a host

**Found by** an independent model-run test: `distribution/multicast_snapshot_ignores_host_byte_budget.py`.

**Symptom.** With `host_bytes_per_second` at 1 MB/s, the start of a recovery host sent its snapshot of 3.9 MB to every host at once.

**Cause.** A multicast was paced by the total budget alone. Its requester was charged in advance, which only blocked that host's later repairs.

**Fix.** The repair group has a budget of its own, of the size of one host's, and the charge in advance is gone. What waits for that budget is not also sent by unicast.

**Cost.** With the defaults, a shared repair has 600 MB/s instead of 1,000. A host that gets unicast repairs during another's multicast can receive up to twice its budget.

**Test.** `RepairGroup.CarriesNoMoreThanTheBudgetOfOneHost`. The script measures 1.0 to 1.1 MB/s.
