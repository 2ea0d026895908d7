#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "segment/feed_order.hpp"

namespace furlong::simulation {

struct World;

// Resets the feed some time after a publisher has a conflict, or after any process has followed a wrong session.
class FeedOperator {
 public:
  void step(World& world);
  // The publisher on host_index must be able to publish.
  void reset_feed(World& world, std::uint32_t host_index);
  // No reset happens before end_ns.
  void suspend_until(std::int64_t end_ns) { suspended_until_ns_ = std::max(suspended_until_ns_, end_ns); }

  [[nodiscard]] bool is_reset_pending() const { return reset_due_ns_.has_value(); }
  [[nodiscard]] std::uint64_t get_reset_count() const { return reset_count_; }
  [[nodiscard]] std::int64_t get_last_reset_ns() const { return last_reset_ns_; }

 private:
  // True if a reader has had a stated loss that every host has lost with its segment, and asks for a reset because
  // a table precedes that loss. That is an open bug (journal/bugs/stated-loss-forgotten-by-hosts.md).
  [[nodiscard]] bool has_forgotten_loss(const World& world);

  StateVersion last_loss_;  // Of the segment with the highest generation, session and stated loss so far.
  std::int64_t suspended_until_ns_ = 0;
  std::optional<std::int64_t> reset_due_ns_;
  std::uint64_t reset_count_ = 0;
  std::int64_t last_reset_ns_ = 0;
};

}  // namespace furlong::simulation
