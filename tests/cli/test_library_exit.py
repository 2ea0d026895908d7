"""A program that exits while the publishing library's threads run."""

import pytest

from support.linked_handler import compile_handler
from support.loopback_cluster import TIMEOUT_SECONDS

pytestmark = pytest.mark.usefixtures("declared_feed_clock")

# The global is destroyed after everything that the library constructs on its first use.
HANDLER_SOURCE = """
#include <furlong/publisher.hpp>
#include <chrono>
#include <memory>
#include <unistd.h>

std::unique_ptr<furlong::Publisher> publisher;

struct LastWork {
  ~LastWork() {
    publisher->publish_feed_gap();
    publisher->request_reload();
    for (int count = 0; count < 400; ++count, usleep(1000)) publisher->poll();
  }
} last_work;

int main(int, char** argv) {
  publisher = std::make_unique<furlong::Publisher>(furlong::PublisherOptions{.config_path = argv[1]});
  for (int count = 0; count < 400 || !publisher->is_active(); ++count, usleep(500)) {
    const std::chrono::nanoseconds feed_time = std::chrono::system_clock::now().time_since_epoch();
    publisher->publish_heartbeat(furlong::get_time_ns(), feed_time.count());
  }
}
"""


def test_global_publisher_logs_and_reloads_during_exit(cluster, source_directory, build_directory, tmp_path):
    program = compile_handler(HANDLER_SOURCE, source_directory, build_directory, tmp_path)
    cluster.remove_standby()
    # The allocator then overwrites what exit has freed.
    environment = {"MALLOC_PERTURB_": "165", "GLIBC_TUNABLES": "glibc.malloc.tcache_count=0"}
    handler = cluster.start_program([program, cluster.config_path], environment)
    assert handler.wait(TIMEOUT_SECONDS) == 0
    assert "the upstream feed had a gap" in handler.log_path.read_text()
