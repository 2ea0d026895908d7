#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "simulation/reader_checker.hpp"

namespace furlong::simulation {

// The path from the upstream feed to one publisher's host.
struct FeedLine {
  struct Item {
    std::int64_t delivery_ns;
    FeedPosition position;
    std::uint64_t begin_index;
    std::uint64_t end_index;
  };

  std::deque<Item> items;
  std::int64_t delay_ns = 0;
  std::int64_t delay_end_ns = 0;
  std::int64_t loss_percent = 0;
  std::int64_t loss_end_ns = 0;
  bool alters_trades = false;  // A planted bug, which acts while the publisher is a standby.
};

// A cluster with its feed and its checked readers. Any function that advances time throws on a violation.
struct World {
  static constexpr std::uint32_t kReadersPerHost = 2;
  static constexpr std::int64_t kMeanStepNs = 250 * kMicrosecondNs;

  // The publisher hosts must come first in `cluster`.
  World(const Random& generator, ClusterConfig cluster, bool allows_feed_gaps);

  void step();
  void run_for(std::int64_t duration_ns);
  // The epoch of the only active publisher, if every reader is live in it.
  [[nodiscard]] std::optional<Epoch> find_settled_epoch() const;
  [[nodiscard]] std::string describe_readers() const;
  void write_log(const std::string& text);

  Random random;
  ClusterConfig config;
  FeedModel feed;
  Truth truth;
  Network network;
  std::vector<std::unique_ptr<Host>> hosts;
  std::vector<FeedLine> feed_lines;                     // By host index.
  std::vector<std::unique_ptr<ReaderChecker>> readers;  // kReadersPerHost for each host in turn.
  std::int64_t now_ns = 0;
  std::int64_t feed_silence_end_ns = 0;
  std::int64_t burst_end_ns = 0;
  std::int64_t burst_size = 0;
  std::string log;

 private:
  void generate_feed();
  void deliver_feed(std::uint32_t host_index);

  std::uint64_t feed_step_count_ = 0;
};

}  // namespace furlong::simulation
