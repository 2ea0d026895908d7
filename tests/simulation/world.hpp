#pragma once

#include <memory>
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
};

// Everything that a fault can act on.
struct World {
  static constexpr std::uint32_t kReadersPerHost = 2;

  explicit World(std::uint64_t seed);

  Random random;
  ClusterConfig config;
  FeedModel feed;
  Truth truth;
  Network network;
  std::vector<std::unique_ptr<Host>> hosts;
  std::vector<FeedLine> feed_lines;                     // By host index; publisher hosts come first.
  std::vector<std::unique_ptr<ReaderChecker>> readers;  // kReadersPerHost for each host in turn.
  std::int64_t now_ns = 0;
  std::int64_t feed_silence_end_ns = 0;
  std::int64_t burst_end_ns = 0;
  std::int64_t burst_size = 0;
};

}  // namespace furlong::simulation
