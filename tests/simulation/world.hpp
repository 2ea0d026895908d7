#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "simulation/feed_line.hpp"
#include "simulation/feed_operator.hpp"
#include "simulation/reader_checker.hpp"

namespace furlong::simulation {

// A cluster with its feed and its checked readers. Any function that advances time throws on a violation.
struct World {
  static constexpr std::uint32_t kReadersPerHost = 2;
  static constexpr std::int64_t kMeanStepNs = 250 * kMicrosecondNs;
  static constexpr std::int64_t kRoundTripNs = 8 * kMeanStepNs;  // An upper bound.

  // The sender of a run that is not the feed's. It sends an item in each step.
  struct StraySender {
    std::uint32_t run_index = 0;
    std::int64_t end_ns = 0;
    bool has_updates = true;
  };

  // The publisher hosts must come first in `cluster`. fault_kinds determine its feed_clock.
  World(const Random& generator, ClusterConfig cluster, bool allows_feed_gaps, FaultKinds fault_kinds = {});

  void step();
  void run_for(std::int64_t duration_ns);
  // Returns the time at which the last publisher's host gets it.
  std::int64_t send_feed_item(const FeedItem& item);
  // Runs `action` at the start of the first step from time_ns on.
  void schedule(std::int64_t time_ns, std::function<void()> action) { actions_.emplace(time_ns, std::move(action)); }
  // The epoch of the only active publisher, if every reader is live in it.
  [[nodiscard]] std::optional<Epoch> find_settled_epoch() const;
  [[nodiscard]] std::size_t count_ready_standbys() const;
  [[nodiscard]] std::string describe_readers() const;
  void write_log(const std::string& text);

  std::int64_t now_ns = 0;
  Random random;
  ClusterConfig config;
  FaultKinds kinds;
  FeedModel feed;
  Truth truth;
  Network network;
  std::vector<std::unique_ptr<Host>> hosts;
  std::vector<FeedLine> feed_lines;                     // By host index.
  std::vector<std::unique_ptr<ReaderChecker>> readers;  // kReadersPerHost for each host in turn.
  FeedOperator feed_operator;
  std::vector<StraySender> stray_senders;
  std::optional<std::int64_t> last_clock_step_end_ns;  // Of the source.
  bool has_stepped_wall_clock = false;
  std::int64_t quiet_market_end_ns = 0;
  std::int64_t feed_silence_start_ns = 0;
  std::int64_t feed_silence_end_ns = 0;
  std::int64_t burst_end_ns = 0;
  std::int64_t burst_size = 0;
  std::string log;
  bool is_traced = false;  // The log also has each change of a host's state.

 private:
  void record_epoch(std::uint32_t host_index, const StreamState& state);
  void trace_hosts();
  void record_feed_positions();
  [[nodiscard]] bool is_replay_waiting() const;
  void generate_feed();
  void run_stray_senders();
  void step_host(std::uint32_t host_index);

  std::multimap<std::int64_t, std::function<void()>> actions_;
  std::vector<std::string> traces_;  // By host index: its last logged state.
  bool has_logged_violation_ = false;
  std::uint64_t feed_step_count_ = 0;
  std::int64_t next_feed_message_ns_ = 0;
};

}  // namespace furlong::simulation
