# A restarted publisher forgot the feed's best delay

**Found by** independent model-run tests: `clients/rebooted_publisher_forgets_best_delay.py`, `clients/rebooted_publisher_hides_sender_backlog.py` and `cluster/reset_and_restart_forget_best_delay.py`.

**Symptom.** A feed that was 70 or 90 ms late stayed fresh at a `max_age` of 20 ms. The only publisher had lost its segment while only plain hosts had the stream, or it had restarted and been reset before the feed's next message.

**Cause.** A publisher read the best delay only from its own segment, and only at a message. The reboot or the reset had removed that mark by then.

**Fix.** A sole publisher without a table probes every host five times in 40 ms, and a plain host's reply now has its mark's offsets. `FeedAdmission::add_reported_mark` keeps the mark of a session that it has yet to
enter, from those replies and from its segment at the start. A reset during the process's life keeps that mark, as it keeps a measured delay. A conflict's mark does not count, since its offset may be that of the wrong feed time.

**Cost.** Five probes to each host. A live feed does not wait for the replies, so a late message that precedes the first one can be fresh for `max_age`. A clock that stepped back needs `reset-feed --clock` in these cases too.

**Test.** `ReportedMark.OfAPlainHostOutlastsThePublishersSegment` fails without the fix, and `OutlastsAResetBeforeTheFirstMessage` has the third script's case. Each script exits with 0 in 5 of 5 runs, and with `--control`.
The change moves seeds 923009326, 930003918 and 930029951 to other paths, on which they pass. That fixes none of their causes.

**Open.** In the other order, a reset and then a restart before the feed's next message, every host's mark is void, and the best delay was only in the process. Keeping it needs the voided session's id and offset in the
wire and segment formats, which was not tried. `ReportedMark.OutlastsARestartAfterAReset` is expected to fail. So is `OfAPlainHostCountsAlthoughItsFirstRepliesAreLost`: the publisher does not wait for a reply, and asks only five times
(`clock/rebooted_publisher_without_network_forgets_best_delay.py`).

**Closed** by [rule 3](../feed-rules.md): a clock is declared or probed, and no delay is learned.
