"""`furlong up` and the daemons that it supervises."""

import os
import re
import signal
import socket
from pathlib import Path

import pytest

from support.loopback_cluster import HOST_NAMES, TIMEOUT_SECONDS, is_process_running, wait_for_output, wait_until

pytestmark = pytest.mark.sanitize


def get_child_ids(supervisor):
    return [int(text) for text in re.findall(r"started .*: process_id=(\d+)", supervisor.log_path.read_text())]


def wait_for_restart(cluster, host, role, old_process_id):
    def find_new_process():
        process = cluster.find_process(host, role)
        return process and process["process_id"] != old_process_id

    wait_until(find_new_process, f"the {role} of {host} restarts")


@pytest.mark.thread_sanitize
@pytest.mark.smoke
def test_example_cluster_delivers_prices_and_stops_cleanly(cluster):
    supervisor = cluster.start_cluster()
    child_ids = get_child_ids(supervisor)
    assert len(child_ids) == 6
    supervisor.terminate()
    assert supervisor.wait(TIMEOUT_SECONDS) == 0
    assert not any(map(is_process_running, child_ids))
    assert "killing" not in supervisor.log_path.read_text()
    assert not list(cluster.directory.glob("*/*.segment"))


@pytest.mark.thread_sanitize
@pytest.mark.smoke
def test_killed_daemons_restart_and_readers_recover(cluster):
    cluster.start_cluster()
    active_host, standby_host = cluster.wait_for_standby()
    for host in HOST_NAMES:
        cluster.start_tail(host, "--interval", "1000s")
        wait_until(lambda: cluster.get_counter(host, "reader", "epoch_counter"), "the reader has a snapshot")
    old_epoch = cluster.get_counter(active_host, "publisher", "epoch_counter")
    for host, role in (("gamma", "receiver"), (standby_host, "recovery"), (active_host, "publisher")):
        process_id = cluster.find_process(host, role)["process_id"]
        os.kill(process_id, signal.SIGKILL)
        wait_for_restart(cluster, host, role, process_id)

    def is_live_in_new_epoch(host):
        counters = cluster.find_process(host, "reader")["counters"]
        return counters["epoch_counter"] > old_epoch and counters["reader_status"] == 0

    for host in HOST_NAMES:
        wait_until(lambda: is_live_in_new_epoch(host), f"the reader on {host} is live in a new epoch")


def test_watchdog_kills_frozen_writer(cluster):
    supervisor = cluster.start_cluster("--watchdog", "1s")
    process_id = cluster.find_process("gamma", "receiver")["process_id"]
    os.kill(process_id, signal.SIGSTOP)
    wait_for_output(supervisor, f"missed its watchdog deadline; killing process_id={process_id}")
    wait_for_restart(cluster, "gamma", "receiver", process_id)
    cluster.wait_for_fresh_price("gamma")


def test_killed_supervisor_leaves_no_orphan(cluster):
    supervisor = cluster.start_cluster()
    child_ids = get_child_ids(supervisor)
    os.kill(child_ids[0], signal.SIGSTOP)
    supervisor.kill()
    wait_until(lambda: not any(map(is_process_running, child_ids)), "every child has exited")
    cluster.start_cluster()


def test_second_supervisor_fails_and_leaves_first_cluster_running(cluster):
    supervisor = cluster.start_cluster()
    cluster.run_command("up", cluster.config_path, expected_status=1)
    assert len(list(cluster.directory.glob("*/*.segment"))) == 3
    assert "restarting" not in supervisor.log_path.read_text()
    cluster.wait_for_fresh_price("gamma")


def test_crash_loop_backs_off_and_recovers(cluster):
    supervisor = cluster.start_cluster()
    process_id = cluster.find_process("gamma", "receiver")["process_id"]
    cluster.edit_config("max_age =", "max_ag =")
    os.kill(process_id, signal.SIGKILL)
    wait_for_output(supervisor, "receiver gamma exited with status 78; restarting it in 200ms")
    assert "receiver gamma was killed by signal 9; restarting it\n" in supervisor.log_path.read_text()
    cluster.edit_config("max_ag =", "max_age =")
    cluster.wait_for_fresh_price("gamma")


def test_wiped_segment_is_replaced(cluster):
    cluster.start_cluster()
    for host in ("gamma", "alpha"):
        (cluster.directory / host / "furlong-demo.segment").unlink()
        cluster.wait_for_fresh_price(host)


def test_top_holds_no_memory_of_a_removed_segment(cluster):
    supervisor = cluster.start_cluster()
    top = cluster.start_command("top", "--config", cluster.config_path, "--host", "gamma", "--interval", "3s")
    wait_for_output(top, "READER")
    supervisor.terminate()
    assert supervisor.wait(TIMEOUT_SECONDS) == 0
    assert not list(cluster.directory.glob("gamma/*.segment"))
    assert ".segment" not in Path(f"/proc/{top.pid}/maps").read_text()


@pytest.mark.parametrize("is_old_writer_running", [False, True])
def test_recovery_server_refuses_only_a_running_writers_larger_segment(cluster, is_old_writer_running):
    old_writer = cluster.start_daemon("publisher", "alpha")
    wait_for_output(old_writer, "running")
    if not is_old_writer_running:
        old_writer.kill()
        old_writer.wait(TIMEOUT_SECONDS)
    cluster.edit_config("max_instruments = 4096", "max_instruments = 2048")
    server = cluster.start_daemon("recovery", "alpha")
    wait_for_output(server, "segment_max_instruments=4096 max_instruments=2048")
    if is_old_writer_running:
        assert server.wait(TIMEOUT_SECONDS) == 1
        return
    cluster.start_daemon("publisher", "alpha")
    cluster.start_daemon("receiver", "gamma")
    cluster.start_command("feed", cluster.config_path, "--sleep")
    cluster.wait_for_fresh_price("gamma")


def test_bad_feed_file_stops_start(cluster):
    (cluster.directory / "ticks.csv").write_text("time_ns,symbol,kind,price,size\n1,IBM,trade,abc,1\n")
    cluster.remove_standby()
    cluster.replace_feed_table('[feed]\nsource = "file"\npath = "ticks.csv"')
    result = cluster.run_command("up", cluster.config_path, expected_status=1)
    assert re.search(r"ticks.csv.*2.*abc", result.stderr)
    assert "publisher alpha exited with status 1" in result.stderr


@pytest.mark.parametrize("options", [[], ["--supervise"]])
def test_daemon_reports_to_service_manager(cluster, options):
    socket_path = str(cluster.directory / "notify")
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager:
        manager.bind(socket_path)
        manager.settimeout(TIMEOUT_SECONDS)
        environment = {"NOTIFY_SOCKET": socket_path, "WATCHDOG_USEC": "200000"}
        arguments = ["receiver", cluster.config_path, "--host", "gamma", *options]
        daemon = cluster.start_command(*arguments, environment=environment)
        assert [manager.recv(100) for _ in range(3)] == [b"READY=1", b"WATCHDOG=1", b"WATCHDOG=1"]
        daemon.terminate()
        wait_until(lambda: manager.recv(100) == b"STOPPING=1", "the daemon reports that it stops")
    assert daemon.wait(TIMEOUT_SECONDS) == 0


def test_segment_stays_while_a_reader_uses_it(cluster):
    supervisor = cluster.start_cluster()
    wait_for_output(cluster.start_tail("gamma"), " fresh ")
    supervisor.terminate()
    assert supervisor.wait(TIMEOUT_SECONDS) == 0
    assert [path.parent.name for path in cluster.directory.glob("*/*.segment")] == ["gamma"]


@pytest.mark.thread_sanitize
def test_unit_restarts_a_crashed_publisher_without_the_service_manager_and_hands_over(cluster, source_directory):
    unit = (source_directory / "deploy/systemd/furlong.service.in").read_text()
    command = re.search("^ExecStart=furlong (.*)", unit, re.MULTILINE)[1].replace("@role@", "publisher")
    command = command.replace("/etc/furlong/%i.toml", str(cluster.config_path))
    services = {}
    for host in ("alpha", "beta"):
        services[host] = cluster.start_command(*command.replace("$FURLONG_OPTIONS", f"--host {host}").split())
        cluster.start_daemon("recovery", host)
        wait_for_output(services[host], "running")
    cluster.start_command("feed", cluster.config_path, "--sleep")
    active_host, _ = cluster.wait_for_standby()
    process_id = cluster.find_process(active_host, "publisher")["process_id"]
    os.kill(process_id, signal.SIGKILL)
    wait_for_restart(cluster, active_host, "publisher", process_id)
    cluster.wait_for_fresh_price(active_host)
    active_host, _ = cluster.wait_for_standby()
    services[active_host].terminate()
    assert services[active_host].wait(TIMEOUT_SECONDS) == 0
    assert "handed over to a standby" in services[active_host].log_path.read_text()


def test_supervised_daemon_keeps_the_exit_status_of_a_configuration_error(cluster):
    cluster.run_command("receiver", "--supervise", cluster.config_path, "--host", "delta", expected_status=os.EX_CONFIG)


@pytest.mark.parametrize(
    "command, host, expected_message",
    [
        ("publisher", "gamma", 'host "gamma" is not a publisher'),
        ("recovery", "gamma", 'does not have the role "recovery"'),
        ("receiver", "delta", "expected one of alpha, beta, gamma"),
    ],
)
def test_daemon_refuses_wrong_host(cluster, command, host, expected_message):
    result = cluster.run_command(command, cluster.config_path, "--host", host, expected_status=os.EX_CONFIG)
    assert expected_message in result.stderr


@pytest.mark.parametrize(
    "old_text, new_text, expected_pattern",
    [
        ('stream = "demo"', 'stream = "demo"\nsegment_group = "absent"', "segment_group=absent"),
        ('name = "alpha"', 'name = "alpha"\nwriter_cpu = 1023', "writer_cpu=1023"),
        ('source = "generator"', 'source = "file"\npath = "absent.csv"', r"feed.path = \S*absent.csv: No such file"),
    ],
)
def test_value_that_the_machine_refuses_names_file_and_key(cluster, old_text, new_text, expected_pattern):
    cluster.remove_standby()
    cluster.replace_feed_table('[feed]\nsource = "generator"\ninstrument_count = 10\n')
    cluster.edit_config(old_text, new_text)
    result = cluster.run_command("publisher", cluster.config_path, expected_status=1)
    assert re.search(f"furlong: {cluster.config_path}: .*{expected_pattern}", result.stderr)


def test_unknown_command_is_named(cluster):
    assert "Unknown command: tial" in cluster.run_command("tial", expected_status=os.EX_USAGE).stderr


def test_publisher_has_no_default_feed(cluster):
    cluster.replace_feed_table("")
    result = cluster.run_command("publisher", cluster.config_path, "--host", "alpha", expected_status=os.EX_CONFIG)
    assert "needs a [feed] table" in result.stderr
