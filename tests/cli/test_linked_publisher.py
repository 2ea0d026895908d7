"""A feed handler that links the publishing library."""

import os
import signal
import time

import pytest

from support.linked_handler import compile_handler
from support.loopback_cluster import TIMEOUT_SECONDS, is_process_running, wait_for_output, wait_until

pytestmark = pytest.mark.usefixtures("declared_feed_clock")

FEED_HANDLER_SOURCE = """
#include <furlong/publisher.hpp>
#include <chrono>
#include <csignal>
#include <cstdio>
#include <unistd.h>

int main(int, char** argv) {
  if (std::freopen(argv[2], "w", stdout) == nullptr) return 1;
  std::signal(SIGHUP, [](int) { furlong::Publisher::request_reload(); });
  std::signal(SIGINT, SIG_DFL);
  furlong::Publisher publisher({.config_path = argv[1]});
  for (;; usleep(500)) {
    const std::chrono::nanoseconds feed_time = std::chrono::system_clock::now().time_since_epoch();
    publisher.publish_heartbeat(furlong::get_time_ns(), feed_time.count());
  }
}
"""


def test_reload_adds_a_host_and_the_log_avoids_standard_output(cluster, source_directory, build_directory, tmp_path):
    program = compile_handler(FEED_HANDLER_SOURCE, source_directory, build_directory, tmp_path)
    output_path = tmp_path / "output"
    cluster.remove_standby()
    cluster.edit_config("[network]\n", '[network]\ntransport = "unicast"\n')
    feed_handler = cluster.start_program([program, cluster.config_path, output_path])
    server = cluster.start_daemon("recovery", "alpha")
    wait_for_output(feed_handler, "this publisher became active")
    wait_for_output(server, "running")

    cluster.edit_config('"127.0.0.3"', '"127.0.0.4"')
    for process in (feed_handler, server):
        process.send_signal(signal.SIGHUP)
    cluster.start_daemon("receiver", "gamma")
    wait_for_output(cluster.start_tail("gamma"), "live")
    assert cluster.get_counter("alpha", "publisher", "takeovers") == 1
    assert output_path.read_text() == ""


def test_example_hands_over_without_a_gap(cluster, build_directory):
    program = build_directory / "bin/feed_handler"
    handlers = {host: cluster.start_program([program, cluster.config_path, host]) for host in ("alpha", "beta")}
    for host in handlers:
        cluster.start_daemon("recovery", host)
    cluster.start_daemon("receiver", "gamma")
    active, standby = cluster.wait_for_standby()
    tail = cluster.start_tail("gamma")
    wait_for_output(tail, "live")
    snapshot_count = cluster.get_counter("gamma", "receiver", "snapshots_installed")
    handlers[active].terminate()
    assert handlers[active].wait(TIMEOUT_SECONDS) == 0
    epoch_counter = cluster.get_counter(standby, "publisher", "epoch_counter")
    wait_until(lambda: cluster.get_counter("gamma", "reader", "epoch_counter") == epoch_counter, "the new epoch")
    assert cluster.get_counter(standby, "publisher", "is_active") == 1
    assert cluster.get_counter("gamma", "receiver", "snapshots_installed") == snapshot_count


def test_supervisor_restarts_a_frozen_handler_and_no_running_one(cluster, build_directory):
    cluster.remove_standby()
    handler_command = [build_directory / "bin/feed_handler", cluster.config_path]
    supervisor = cluster.start_command("publisher", "--supervise", "--", cluster.config_path, *handler_command)
    wait_for_output(supervisor, "this publisher became active")
    process_id = cluster.find_process("alpha", "publisher")["process_id"]
    time.sleep(1.5)  # More than the watchdog's timeout.
    assert is_process_running(process_id)
    os.kill(process_id, signal.SIGSTOP)
    wait_until(lambda: not is_process_running(process_id), "the watchdog")
    wait_for_output(cluster.start_tail("alpha"), "live")
