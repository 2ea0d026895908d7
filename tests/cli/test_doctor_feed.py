"""`furlong doctor` while the feed's faults leave readers without a fresh price."""

import re

from support.loopback_cluster import wait_for_output, wait_until


def run_doctor(cluster, host):
    doctor = cluster.start_command("doctor", cluster.config_path, "--host", host, "--noise-duration", "1ms")
    return doctor.wait(), doctor.log_path.read_text()


def test_dead_feed_is_named_and_no_remedy_is_a_larger_max_age(cluster):
    cluster.remove_standby()
    for role, host in (("publisher", "alpha"), ("recovery", "alpha"), ("receiver", "gamma")):
        cluster.start_daemon(role, host)
    feed = cluster.start_command("feed", "--sleep", cluster.config_path)
    cluster.wait_for_fresh_price("gamma")
    feed.kill()

    def wait_for_diagnosis(host):
        pattern = "(?s).*WARNING +clock offset [^\n]*reason=feed_silent.*"
        return wait_until(lambda: re.match(pattern, run_doctor(cluster, host)[1]), "doctor names the feed")[0]

    for host in ("alpha", "gamma"):
        assert "remedy: raise max_age" not in wait_for_diagnosis(host)


def test_feed_with_another_key_is_an_error(cluster):
    cluster.remove_standby()
    sender_config_path = cluster.directory / "sender.toml"
    cluster.run_command("key", "create", cluster.directory / "sender.key")
    sender_config_path.write_text(cluster.config_path.read_text().replace("cluster.key", "sender.key"))
    publisher = cluster.start_daemon("publisher", "alpha")
    cluster.start_command("feed", "--sleep", sender_config_path)
    wait_for_output(publisher, "not authenticated by the feed's key")
    status, output = run_doctor(cluster, "alpha")
    assert status == 1 and re.search("ERROR +authentication +feed_datagrams_dropped", output)
