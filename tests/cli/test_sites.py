"""Real daemons at two sites on loopback. scenarios/two-sites.toml has a link with delay and loss."""

import re
import signal

import pytest

from support.loopback_cluster import wait_for_output, wait_until

pytestmark = [pytest.mark.sanitize, pytest.mark.thread_sanitize]


def make_host_table(name, address, site, roles="[]"):
    keys = f'name = "{name}"\naddress = "{address}"\nsite = "{site}"\nroles = {roles}\ndirectory = "{name}"\n'
    return f'[[hosts]]\n{keys}ring_slots = 65536\nidle = "sleep"\n'


def add_remote_site(cluster):
    cluster.edit_config("[[hosts]]\n", '[[hosts]]\nsite = "home"\n')
    cluster.edit_config('name = "gamma"\n', 'name = "gamma"\nroles = ["gateway"]\n')
    cluster.edit_config("[network]\n", f"[network]\nlink_base_port = {cluster.base_port + 5}\n")
    tables = [make_host_table(f"far{index}", f"127.0.2.{index + 1}", "remote", '["gateway"]') for index in range(2)]
    tables += [make_host_table("desk", "127.0.2.9", "remote")]
    tables += ['[[sites]]\nname = "remote"\ntransport = "unicast"\nmax_age = "300ms"\n']
    cluster.config_path.write_text(cluster.config_path.read_text() + "".join(tables))


def test_reload_replaces_the_gateways_at_both_ends(cluster):
    add_remote_site(cluster)
    supervisor = cluster.start_cluster()
    cluster.wait_for_fresh_price("desk")
    for old_address, new_address in (("0.3", "0.33"), ("2.1", "2.11"), ("2.2", "2.12")):
        cluster.edit_config(f'"127.0.{old_address}"', f'"127.0.{new_address}"')
    offset = len(supervisor.log_path.read_text())
    supervisor.send_signal(signal.SIGHUP)
    wait_until(lambda: supervisor.log_path.read_text()[offset:].count(" finished") == 6, "the old gateways stop")
    names = ("far0", "far1")
    wait_until(
        lambda: 0x7F00_0021 in [cluster.get_counter(name, "receiver", "link_source_address") for name in names],
        "a new remote gateway has the new home gateway as its source",
    )
    arguments = ("top", "--once", "--interval", "10ms", "--config", cluster.config_path, "--host")
    wait_until(
        lambda: any("link_source_address=gamma" in cluster.run_command(*arguments, name).stdout for name in names),
        "top names that gateway",
    )
    sequence = cluster.get_counter("alpha", "recovery", "sequence")
    wait_until(lambda: cluster.get_counter("desk", "receiver", "sequence") > sequence, "the stream advances")
    cluster.wait_for_fresh_price("desk")
    assert cluster.get_counter("desk", "receiver", "has_reload_failed") == 0


def test_doctor_reports_a_remote_gateway_that_receives_from_no_other(cluster):
    add_remote_site(cluster)
    cluster.start_daemon("receiver", "far0")
    wait_until(lambda: cluster.get_processes("far0"), "the remote gateway runs")
    output = cluster.run_command("doctor", cluster.config_path, "--host", "far0", expected_status=1).stdout
    assert re.search(r"^ERROR +link +no other gateway", output, re.MULTILINE)
    assert f"link_base_port={cluster.base_port + 5}" in output
    cluster.start_daemon("receiver", "gamma")
    wait_until(lambda: cluster.get_counter("far0", "receiver", "datagrams_received"), "a datagram has arrived")
    # The clock offset is still an error, because no publisher runs.
    output = cluster.run_command("doctor", cluster.config_path, "--host", "far0", expected_status=1).stdout
    assert re.search(r"^ok +link ", output, re.MULTILINE)


@pytest.mark.parametrize("reader_host", ["desk", "far0", "far1"])
def test_only_the_partition_that_a_remote_reader_needs_crosses_the_link(cluster, reader_host):
    text = f"""
        max_age = "200ms"
        max_instruments = 4096
        [network]
        base_port = {cluster.base_port}
        link_base_port = {cluster.base_port + 15}  # The default is in the port range of another test.
        idle_sleep = "1ms"
        socket_buffer_bytes = 200_000
        [metrics]
        base_port = 0
        [[sites]]
        name = "remote"
        transport = "unicast"
        [[streams]]
        name = "demo"
        number = 1
        partitions = 2
        feed = {{ source = "generator", instrument_count = 100, rate = 2000 }}
    """
    text += make_host_table("alpha", "127.0.0.1", "home", '["publisher"]')
    text += make_host_table("near", "127.0.0.2", "home", '["gateway"]')
    text += make_host_table("far0", "127.0.2.1", "remote", '["gateway"]')
    text += make_host_table("far1", "127.0.2.2", "remote", '["gateway"]')
    if reader_host == "desk":
        text += make_host_table("desk", "127.0.2.9", "remote")
    cluster.config_path.write_text(text)
    wait_for_output(cluster.start_command("up", cluster.config_path), "the cluster is up")
    wait_for_output(cluster.start_tail(reader_host, "--stream", "demo+1"), " fresh ")
    receivers = [process for process in cluster.get_processes("near") if process["role"] == "receiver"]
    assert {item["stream"]: item["counters"]["link_live_bytes"] > 0 for item in receivers} == {
        "demo+0": False,
        "demo+1": True,
    }
