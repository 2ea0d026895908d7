# A recovery server served the segment of a former partition rule

**Found by.** Restarts of a loopback cluster with 5, 2 and 4 partitions, under readers that kept running: 4 of 10 runs.

**How it showed.** Readers had two handles for some symbols. After the next change of the rule, `get_symbol` read out of bounds.

**Cause.** `opra+1` names the segment under either rule. A recovery server that started before its host's writer attached the old one, and
served its table under the new rule's stream id. Subscribers assume that a symbol is in only one partition.

**Fix.** The server ignores a segment with another rule's hash, as a subscriber does.

**Tests.** `test_recovery_server_does_not_serve_the_segment_of_another_rule` in tests/cli/test_partitions.py.

**Cost.** None.
