# A publisher that started as the only one could not run beside another

**Found by** independent model-run tests: `operations/removing_publisher_loses_state.py`.

**Symptom.** A standby that was restarted with a file that omits the running active publisher took over at once, with a feed gap. The two then
alternated. A second publisher could not be added by a reload either, and the first one's restart is a feed gap of a UDP feed.

**Cause.** `PublisherCore::is_sole_` was fixed at the start, and skips the election.

**Fix.** It ends for good when a reload adds a publisher, when another host reports that a publisher's live datagrams still arrive (`kPublisherHeardFlag`), or at
a second displacement. The publisher then follows the election. SIGTERM hands over according to the reloaded hosts.

A first version looked for an advancing origin time instead of that flag, and missed a publisher in a quiet market. The election also gave the only
publisher of a host list a negative rank, and so no wait.

**Test.** `test_publisher_whose_file_omits_the_active_one_waits_for_it_to_stop` and `test_second_publisher_host_is_added_by_a_reload`, which failed before. The script
exits with 0 in 3 of 3 runs, and with `--control`.

**Cost.** If another host has a recovery server, the only publisher listens for at least 40 ms at its start, and for 120 ms if a host still hears a publisher. Without such a host it
cannot learn of a publisher that its file omits, and could not get that one's state either.
