#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "feed/live/line_arbiter.hpp"
#include "simulation/feed_model.hpp"
#include "simulation/host.hpp"

namespace furlong::simulation {

// One feed message: the updates [begin_index, end_index) of a FeedModel.
struct FeedItem {
  FeedPosition position;
  std::uint32_t run_index = 0;
  std::uint64_t begin_index = 0;
  std::uint64_t end_index = 0;
  bool is_superseded = false;  // A later run had started when it was sent.
  std::int64_t arrival_ns = 0;
};

// The path from the upstream feed into one publisher's process: a lossy link, a socket and the feed handler.
class FeedLine {
 public:
  FeedLine(const FeedModel& feed, Host& host, std::uint32_t host_index, Random& random, bool is_udp)
      : feed_(feed), host_(host), host_index_(host_index), random_(random), is_udp_(is_udp) {}

  // Returns the time at which the item reaches the host, unless it is lost.
  std::int64_t send_item(FeedItem item, std::int64_t now_ns);
  // Call it before each step of the host.
  void deliver_items(std::int64_t now_ns);

  // The running publisher has received every update from this index on. Empty if none runs or it has received nothing.
  [[nodiscard]] std::optional<std::uint64_t> get_first_contiguous_index() const {
    return last_item_ ? std::optional(first_contiguous_index_) : std::nullopt;
  }
  // Whether the running publisher has received a message of that run, and sequence 1 of each later one.
  [[nodiscard]] bool has_followed_since(std::uint32_t run_index) const {
    return last_item_ && last_item_->run_index == feed_.get_run_index() && first_followed_run_index_ <= run_index;
  }

  std::int64_t base_delay_ns = 0;
  std::int64_t delay_ns = 0;
  std::int64_t delay_end_ns = 0;
  std::int64_t loss_percent = 0;
  std::int64_t loss_end_ns = 0;
  bool alters_trades = false;            // A planted bug, which acts while the publisher is a standby.
  bool drops_received_messages = false;  // A planted bug.

 private:
  [[nodiscard]] bool is_undetectable_restart(const FeedItem& item) const;
  void receive_item(const FeedItem& item);
  // These return false if the message must be offered again.
  [[nodiscard]] bool handle_item(const FeedItem& item, std::int64_t now_ns);
  [[nodiscard]] bool arbitrate_message(const FeedBatch& message, std::int64_t local_now_ns);
  void drain_arbiter(std::int64_t scanned_ns);

  const FeedModel& feed_;
  Host& host_;
  std::uint32_t host_index_;
  Random& random_;
  bool is_udp_;
  std::deque<FeedItem> link_;
  // These end with the publisher's process.
  std::deque<FeedItem> socket_;
  std::optional<LineArbiter> arbiter_;
  std::optional<FeedItem> last_item_;
  std::uint32_t first_followed_run_index_ = 0;
  std::uint64_t first_contiguous_index_ = 0;
};

}  // namespace furlong::simulation
