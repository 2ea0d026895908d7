# A snapshot never completed under a low byte budget

**Found by** independent model-run tests: `recovery/snapshot_under_byte_budget_never_completes.py`.

**Symptom.** With less than about 7 MB/s for each host, a new host stayed blind, and the server spent its budget on the first chunks.

**Cause.** The server was silent while a request waited for budget. After 9 ms the host took it for failed, and discarded its chunks.

**Fix.** The server answers "queued" if a request's first chunk is still in its queue. The host then stays, and retains and repairs the live stream
as on a narrow link. The wait is bounded by what the configured budgets explain, since a server can answer while all its chunks are lost.

**Cost.** Status reason 7 in wire format 5. A server that dies after that answer is left about 200 ms later.

**Tests.** `SnapshotUnderBudget`, down to the lowest permitted host budget, fails without the fix. The script exits with 0 in 5 of 5 runs, and with `--control`.
