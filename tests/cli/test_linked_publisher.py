"""A feed handler that links the publishing library."""

import signal
import subprocess

from support.loopback_cluster import wait_for_output

FEED_HANDLER_SOURCE = """
#include <furlong/publisher.hpp>
#include <csignal>
#include <cstdio>
#include <unistd.h>

int main(int, char** argv) {
  if (std::freopen(argv[2], "w", stdout) == nullptr) return 1;
  std::signal(SIGHUP, [](int) { furlong::Publisher::request_reload(); });
  std::signal(SIGINT, SIG_DFL);
  furlong::Publisher publisher({.config_path = argv[1]});
  for (;; usleep(500)) publisher.publish_heartbeat(furlong::get_time_ns());
}
"""


def test_reload_adds_a_host_and_the_log_avoids_standard_output(cluster, source_directory, build_directory, tmp_path):
    library_directory = build_directory / "src/c_api"
    program, output_path = tmp_path / "feed_handler", tmp_path / "output"
    compile_command = ["c++", "-std=c++20", f"-I{source_directory}/include", "-xc++", "-", "-o", program]
    link_options = [f"-L{library_directory}", f"-Wl,-rpath,{library_directory}", "-lfurlong_publisher"]
    subprocess.run([*compile_command, *link_options], input=FEED_HANDLER_SOURCE, text=True, check=True)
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
