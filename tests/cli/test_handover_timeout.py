"""A handover request lasts for the command's --timeout."""

import time

from support.loopback_cluster import TIMEOUT_SECONDS, wait_until


def test_standby_that_starts_within_the_timeout_takes_over(cluster):
    for role, host in (("publisher", "alpha"), ("recovery", "alpha"), ("recovery", "beta")):
        cluster.start_daemon(role, host)
    cluster.start_command("feed", cluster.config_path, "--sleep")
    wait_until(lambda: cluster.get_counter("alpha", "publisher", "is_active"), "alpha is active")
    handover = cluster.start_command("handover", cluster.config_path, "--host", "alpha", "--timeout", "15s")
    time.sleep(2)  # A single request expires after 1 s.
    assert handover.poll() is None
    cluster.start_daemon("publisher", "beta")
    assert handover.wait(TIMEOUT_SECONDS) == 0
    assert cluster.wait_for_standby() == ("beta", "alpha")
