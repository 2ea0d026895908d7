"""The only publisher of a generated feed crashes, and starts again."""

from support.expected_failure import OpenBugError, expect_failure
from support.loopback_cluster import TIMEOUT_SECONDS, wait_until

INTERRUPTION_TEXT = "`furlong reset-feed` plays it from the start"


@expect_failure("replay-waits-after-crash")
def test_crashed_replay_continues_without_an_operator(cluster):
    cluster.remove_standby()
    cluster.replace_feed_table('[feed]\nsource = "generator"\ninstrument_count = 2\nrate = 2000\n')
    publisher = cluster.start_daemon("publisher", "alpha")
    cluster.wait_for_fresh_price("alpha")
    publisher.kill()
    publisher.wait(TIMEOUT_SECONDS)
    publisher = cluster.start_daemon("publisher", "alpha")

    def is_interrupted():
        return INTERRUPTION_TEXT in publisher.log_path.read_text()

    def is_active():
        process = cluster.find_process("alpha", "publisher")
        return process and process["process_id"] == publisher.pid and process["counters"]["is_active"]

    wait_until(lambda: is_interrupted() or is_active(), "the publisher is active or waits for a reset")
    if is_interrupted():
        raise OpenBugError("the restarted publisher waits for `furlong reset-feed`")
    cluster.wait_for_fresh_price("alpha")
