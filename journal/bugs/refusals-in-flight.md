# Two refusals of one server cost a gap

**Found by** independent model-run tests: `t6-cluster/two_refusals_cost_a_gap.py`.

**Symptom.** A host with several holes took a snapshot, and its readers had a `host_recovery` gap, although the root's ring had every update. Its server had lately taken a snapshot itself.

**Cause.** A server's second refusal of a hole meant that all others had been tried. It could also answer a second request that was in flight. A server with a smaller ring than the root's was believed at once.

**Fix.** A repeated refusal counts only if that server is again the one to ask, so after every other has failed or refused. The others are asked whenever the largest server ring can still have the hole.

That first fix was incomplete (`t7-recovery/root_repair_clears_its_refusal.py`): a repair of a later hole ended the failure of a root that had refused the first, so it was the one to ask again. It no longer does.

**Tests.** `RefusedRepairs.*` fail without the fix. The first script exits with 0 in both of two runs of 12 trials, and the second in three, and with `--plain`. Both do with `--control`.

**Cost.** A hole that is between half a ring and one ring old, and that no server has, is asked of each before the snapshot. A silent server adds its timeout.
