// Usage: furlong_later publisher|receiver|recovery CONFIG --host=NAME. It serves one stream until SIGTERM.

#include <atomic>
#include <csignal>
#include <cstdio>

#include "node/feed_publisher.hpp"
#include "node/node.hpp"
#include "protocol/membership/membership.hpp"
#include "protocol/relay/fragment.hpp"

namespace furlong {
namespace {

template <typename... Structs>
constexpr bool kHaveAddedField = ((Structs{}.added_field == 7) && ...);

static_assert(kHaveAddedField<DataHeader, ChunkHeader, ProbeMessage, StatusMessage, RequestMessage, FragmentHeader,
                              MembershipMessage, SegmentGeometry, StreamState>);
static_assert(kFixedSize<StatusMessage> == sizeof(StatusMessage), "the added field is not on the wire");

std::atomic<bool> is_stop_requested{false};

void run_daemon(std::string_view role, const Config& config, const HostConfig& host) {
  if (role == "publisher") {
    FeedPublisher publisher(config, host);
    publisher.start();
    while (!is_stop_requested) publisher.poll_feed();
    publisher.hand_over();
    return;
  }
  const auto node = (role == "recovery" ? make_recovery_node : make_receiver_node)(config.cluster, host, nullptr);
  while (!is_stop_requested) {
    if (!node->poll()) node->wait();
  }
}

}  // namespace
}  // namespace furlong

int main(int argc, char** argv) {
  if (argc != 4) return 2;
  std::signal(SIGTERM, [](int /*signal*/) { furlong::is_stop_requested = true; });
  const furlong::Config config = furlong::load_config(argv[2]);
  const std::string host_option = argv[3];
  furlong::run_daemon(argv[1], config, find_host(config.cluster, host_option.substr(host_option.find('=') + 1)));
}
