#pragma once

#include <map>
#include <vector>

#include "protocol/cluster_config.hpp"
#include "simulation/feed_model.hpp"

namespace furlong::simulation {

// P6: until when a state may be fresh. It uses only the simulation's true times, and no clock of a host or the source.
class AgeChecker {
 public:
  explicit AgeChecker(const ClusterConfig& config) : config_(config), publishers_(config.hosts.size()) {}

  // The item reached the host, whether or not its publisher runs.
  void record_arrival(std::uint32_t host_index, const FeedItem& item);
  // A repair of the item reached a host. That is no arrival, so it extends no state's freshness there.
  void record_repair(const FeedItem& item) { record_send_time(item); }
  // The host's publisher got the state at `cursor` from a snapshot. An earlier message vouches for it.
  void record_snapshot(std::uint32_t host_index, const Cursor& cursor, std::int64_t arrival_ns);
  // The host's publisher may accept items that are behind the ones that have arrived.
  void record_rewind(std::uint32_t host_index, std::uint32_t run_index);
  void record_restart(std::uint32_t host_index) { publishers_[host_index].newest_indexes.clear(); }

  // Throws if the state at `cursor` must not be fresh.
  void check_age(const Cursor& cursor, std::uint32_t active_index, std::int64_t now_ns) const;

 private:
  // By run index and update index: the latest time at which the state before that update is known to be current.
  using Times = std::vector<std::vector<std::int64_t>>;

  struct Publisher {
    Times arrivals_ns;
    std::map<std::uint32_t, std::uint64_t> newest_indexes;  // By run index: after the newest item that arrived.
  };

  void record_send_time(const FeedItem& item);
  void check_arrival_age(const Cursor& cursor, std::uint32_t active_index, std::int64_t now_ns) const;

  const ClusterConfig& config_;
  std::vector<Publisher> publishers_;  // By host index.
  Times send_times_ns_;                // Of the items with a feed time that have reached any publisher's host.
};

}  // namespace furlong::simulation
