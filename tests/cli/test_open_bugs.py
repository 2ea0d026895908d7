"""Expected failures of docs/known-issues.md."""

import signal
import socket

from support.expected_failure import OpenBugError, expect_failure
from support.linked_handler import compile_handler
from support.loopback_cluster import TIMEOUT_SECONDS, wait_for_output, wait_until

FORKING_HANDLER_SOURCE = """
#include <furlong/publisher.hpp>
#include <chrono>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

int main(int, char** argv) {
  const rlimit no_core_file{};
  setrlimit(RLIMIT_CORE, &no_core_file);
  furlong::Publisher publisher({.config_path = argv[1]});
  const auto publish_definition = [&] {
    const std::chrono::nanoseconds feed_time = std::chrono::system_clock::now().time_since_epoch();
    const furlong::Update updates[] = {furlong::make_definition(0, 0, *furlong::Symbol::parse("IBM"))};
    return publisher.publish(updates, furlong::get_time_ns(), feed_time.count());
  };
  while (publish_definition() != furlong::PublishResult::kAccepted || !publisher.is_active()) usleep(1000);
  if (fork() == 0) {
    alarm(10);
    _exit(publish_definition() == furlong::PublishResult::kAccepted ? 1 : 0);
  }
  int status = 0;
  wait(&status);
  return WIFSIGNALED(status) ? WTERMSIG(status) : WEXITSTATUS(status);
}
"""


@expect_failure("authentication-limits")
def test_restarted_server_refuses_a_probe_that_it_has_answered(cluster):
    def bind_socket(address, port_offset):
        udp_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        udp_socket.bind((address, cluster.base_port + port_offset))
        udp_socket.settimeout(TIMEOUT_SECONDS)
        return udp_socket

    def get_counter(name):
        return cluster.get_counter("alpha", "recovery", name)

    with bind_socket("127.0.0.1", 3) as server:
        receiver = cluster.start_daemon("receiver", "gamma")
        probe = server.recv(2000)
        receiver.terminate()
        receiver.wait(TIMEOUT_SECONDS)
    replay_counts = []
    with bind_socket("127.0.0.3", 2) as client:
        for _ in range(2):
            server = cluster.start_daemon("recovery", "alpha")
            wait_for_output(server, "running")
            for _ in range(2):
                client.sendto(probe, ("127.0.0.1", cluster.base_port + 3))
            wait_until(lambda: get_counter("datagrams_replayed"), "the server has read the probe")
            replay_counts.append(get_counter("datagrams_replayed"))
            server.terminate()
            server.wait(TIMEOUT_SECONDS)
    assert replay_counts[0] == 1
    if replay_counts[1] == 1:
        raise OpenBugError("the restarted server accepted the probe again")


@expect_failure("authentication-limits")
def test_feeds_sender_needs_no_key_of_the_cluster_by_default(cluster):
    cluster.key_path.unlink()
    sender = cluster.start_command("feed", "--sleep", cluster.config_path)
    wait_until(lambda: sender.poll() is not None or " info " in sender.log_path.read_text(), "the sender has started")
    if f"{cluster.key_path}: cannot read the key file" in sender.log_path.read_text():
        raise OpenBugError("the sender derives the feed's key from the cluster's")


@expect_failure("publisher-after-fork")
def test_child_of_fork_that_uses_the_publisher_gets_an_error(
    cluster, declared_feed_clock, source_directory, build_directory, tmp_path
):
    program = compile_handler(FORKING_HANDLER_SOURCE, source_directory, build_directory, tmp_path)
    cluster.remove_standby()
    status = cluster.start_program([program, cluster.config_path]).wait(TIMEOUT_SECONDS)
    if status == signal.SIGSEGV:
        raise OpenBugError("the child got SIGSEGV")
    assert status == 0
