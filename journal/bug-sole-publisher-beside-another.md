# A publisher that starts as the only one cannot run beside another (open)

**Found by** independent model-run tests: `operations/removing_publisher_loses_state.py`.

**Symptom.** A standby that is restarted with a file that omits the running active publisher takes over at once, with a feed gap. The two then
alternate. A second publisher cannot be added by a reload either, and the first one's restart is a feed gap of a UDP feed.

**Cause.** `PublisherCore::is_sole_` is fixed at the start, and skips the election.

**State.** Removing a publisher [no longer needs a restart](bug-reload-of-role-hosts.md), and the documented steps lose nothing. The script follows
the steps of 0.3.0, and still exits with 1 in 5 of 5 runs, and with 0 with `--control`. The fix left to try is to clear `is_sole_` when a reload adds
a publisher, or when a server reports that another epoch advances. Source-specific groups would also need new memberships at a reload.

**Test.** `test_publisher_whose_file_omits_the_active_one_waits_for_it_to_stop` and `test_second_publisher_host_is_added_by_a_reload` are expected to
fail.
