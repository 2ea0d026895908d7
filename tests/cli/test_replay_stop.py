"""A file or the generator plays again after a clean stop, and only then."""

import pytest

from support.loopback_cluster import TIMEOUT_SECONDS, wait_for_output

pytestmark = pytest.mark.sanitize


def test_clean_stop_outlasts_the_segment_but_not_the_next_run(cluster):
    cluster.remove_standby()
    cluster.replace_feed_table('[feed]\nsource = "generator"\ninstrument_count = 20\nrate = 2000\nhalts_per_second = 0')
    cluster.start_daemon("recovery", "alpha")
    cluster.start_daemon("receiver", "gamma")

    def start_publisher_without_a_segment():
        for path in cluster.directory.glob("alpha/*.segment"):
            path.unlink()
        return cluster.start_daemon("publisher", "alpha")

    publisher = start_publisher_without_a_segment()
    cluster.wait_for_fresh_price("gamma")
    publisher.terminate()
    assert publisher.wait(TIMEOUT_SECONDS) == 0

    publisher = start_publisher_without_a_segment()
    cluster.wait_for_fresh_price("alpha")
    cluster.wait_for_fresh_price("gamma")
    publisher.kill()
    publisher.wait(TIMEOUT_SECONDS)

    wait_for_output(cluster.start_daemon("publisher", "alpha"), "did not stop cleanly")
