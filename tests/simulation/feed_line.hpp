#pragma once

#include <array>
#include <deque>
#include <optional>

#include "simulation/clock_prober.hpp"
#include "simulation/feed_handler.hpp"
#include "simulation/repair_path.hpp"

namespace furlong::simulation {

// The path from the upstream feed into one publisher's process: one or two lossy links, a socket and the feed handler.
class FeedLine {
 public:
  // What differs between lines A and B.
  struct Link {
    std::int64_t skew_ns = 0;
    std::int64_t delay_ns = 0;
    std::int64_t loss_percent = 0;
    std::int64_t fault_end_ns = 0;  // Of delay_ns and loss_percent.
    std::deque<FeedItem> items;
  };

  explicit FeedLine(const FeedHandler::Context& context);

  // Makes the sender of a UDP feed offer repair. Call it before the first step.
  RepairPath& add_repair_path() { return *(repair_path_ = std::make_unique<RepairPath>(context_)); }

  // Returns the time at which the item's last copy reaches the host, unless it is lost.
  std::int64_t send_item(FeedItem item, std::int64_t now_ns);
  // Call it before each step of the host.
  void deliver_items(std::int64_t now_ns);

  // Null unless the publisher runs.
  [[nodiscard]] FeedHandler* get_handler() const { return handler_.get(); }

  // These apply to every link.
  std::int64_t base_delay_ns = 0;
  std::int64_t delay_ns = 0;
  std::int64_t delay_end_ns = 0;
  std::int64_t loss_percent = 0;
  std::int64_t loss_end_ns = 0;
  std::vector<Link> links;
  ProbePath probe_path;
  std::int64_t rewind_percent = 70;  // Of restarts, with FaultKind::kRewinds.
  PlantedBug planted_bug = PlantedBug::kNone;

 private:
  void follow_process(std::int64_t now_ns);
  void rewind(std::int64_t now_ns);
  [[nodiscard]] Link* find_due_link(std::int64_t now_ns);

  FeedHandler::Context context_;
  std::uint64_t process_count_ = 0;
  std::unique_ptr<RepairPath> repair_path_;
  // These end with the publisher's process.
  std::deque<FeedItem> socket_;
  std::unique_ptr<FeedHandler> handler_;
  std::optional<ClockProber> prober_;
};

}  // namespace furlong::simulation
