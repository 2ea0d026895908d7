#pragma once

#include <map>
#include <optional>
#include <vector>

#include "protocol/cluster_config.hpp"
#include "simulation/feed_model.hpp"

namespace furlong::simulation {

// P6: until when a state may be fresh, from the feed's arrivals and from the source's own times. All times are the
// simulation's.
class AgeChecker {
 public:
  explicit AgeChecker(const ClusterConfig& config) : config_(config), publishers_(config.hosts.size()) {}

  // The item reached the host, whether or not its publisher runs.
  void record_arrival(std::uint32_t host_index, const FeedItem& item);
  // The host gets the run again from its start.
  void record_rewind(std::uint32_t host_index, std::uint32_t run_index);
  // The host's publisher got the item, while its wall clock was ahead by wall_error_ns.
  void record_delivery(std::uint32_t host_index, const FeedItem& item, std::int64_t wall_error_ns, std::int64_t now_ns);
  // A message of that session has left the line arbiter, so no earlier session counts there any more.
  void record_session(std::uint32_t host_index, std::int64_t session_start_ns);
  // Call it in each step. active_index is the publisher in whose epoch the host is live, if any.
  void record_liveness(std::uint32_t host_index, std::optional<std::uint32_t> active_index,
                       std::int64_t network_delay_ns, std::int64_t now_ns);
  // What the publisher learned ends with its process, and what the stream carried with its segment.
  void forget_process(std::uint32_t host_index);
  void forget_segment(std::uint32_t host_index);
  void forget_best_delay(std::uint32_t host_index);

  // Throws if the state at `cursor` must not be fresh.
  void check_age(const Cursor& cursor, std::uint32_t active_index, std::int64_t now_ns) const;

 private:
  // By run index and update index: the latest time at which the state before that update can have been current.
  using Times = std::vector<std::vector<std::int64_t>>;

  // Arrival minus feed time.
  struct Delay {
    std::uint32_t run_index = 0;
    std::uint32_t standstill_count = 0;
    std::int64_t delay_ns = 0;
    std::int64_t measured_ns = 0;
  };
  struct Publisher {
    Times arrivals_ns;
    std::map<std::uint32_t, std::uint64_t> newest_indexes;  // By run index: after the newest item that arrived.
    std::int64_t latest_session_start_ns = 0;               // Of the messages that its process got.
    std::optional<Delay> block_delay;                       // The worst one of the current block of items.
    int block_size = 0;
    std::optional<Delay> own_delay;
    std::optional<Delay> carried_delay;
    std::optional<Delay> pending_delay;  // Becomes carried_delay if the host stays live.
    std::optional<std::uint32_t> active_index;
    std::int64_t pending_since_ns = 0;
    std::int64_t pending_network_delay_ns = 0;  // The highest one since then.
  };

  // The best delay that `known` allows for `item`. Empty if it says nothing about that item.
  [[nodiscard]] std::optional<std::int64_t> get_delay_ns(const std::optional<Delay>& known, const Delay& sample) const;
  void learn_delay(Publisher& publisher, const Delay& sample);
  void check_arrival_age(const Cursor& cursor, std::uint32_t active_index, std::int64_t now_ns) const;

  const ClusterConfig& config_;
  std::vector<Publisher> publishers_;  // By host index.
  // By run index. A delay that was accepted while a wall clock was behind stays the best known one.
  std::map<std::int64_t, std::int64_t> max_wall_errors_ns_;  // By session start.
  Times source_bounds_ns_;  // Feed time plus the allowed delay, for the most lenient publisher.
};

}  // namespace furlong::simulation
