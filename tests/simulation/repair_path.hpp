#pragma once

#include <map>
#include <vector>

#include "feed/live/repair_server.hpp"
#include "simulation/feed_handler.hpp"

namespace furlong::simulation {

// The product's repair server at the feed's sender, and the lossy path between it and one publisher.
class RepairPath final : private DatagramSink {
 public:
  explicit RepairPath(const FeedHandler::Context& context) : context_(context) {}

  void retain_item(const FeedItem& item, std::int64_t now_ns);
  // Passes the due answers to `handler`, and takes its next request.
  void exchange_datagrams(FeedHandler& handler, std::int64_t now_ns);

  std::int64_t max_delay_ns = kMillisecondNs;  // Each way.
  std::int64_t loss_percent = 0;

 private:
  using Datagrams = std::multimap<std::int64_t, std::vector<std::byte>>;  // By arrival time.

  std::size_t send(const Endpoint& destination, const DatagramBatch& batch) noexcept override;
  void add_datagram(Datagrams& datagrams, std::span<const std::byte> bytes);

  FeedHandler::Context context_;
  std::int64_t now_ns_ = 0;
  FeedEncoder encoder_{{"feed"}, kMaxBytesPerSend, true};  // An item is one datagram, whose updates are zeros.
  FeedRepairServer server_{{"feed"}, 1U << 20U};
  std::map<std::pair<std::int64_t, std::uint64_t>, FeedItem> items_;  // By session start and first sequence.
  Datagrams requests_;
  Datagrams answers_;
};

}  // namespace furlong::simulation
