#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "simulation/feed_line.hpp"
#include "simulation/reader_checker.hpp"

namespace furlong::simulation {

// A cluster with its feed and its checked readers. Any function that advances time throws on a violation.
struct World {
  static constexpr std::uint32_t kReadersPerHost = 2;
  static constexpr std::int64_t kMeanStepNs = 250 * kMicrosecondNs;

  // The sender of a superseded run. It sends one of `remainder`'s updates in each step, and then heartbeats.
  struct OldSender {
    FeedItem remainder;
    std::int64_t start_ns = 0;
    std::int64_t end_ns = 0;
  };

  // The publisher hosts must come first in `cluster`.
  World(const Random& generator, ClusterConfig cluster, bool allows_feed_gaps, FaultKinds fault_kinds = {});

  void step();
  void run_for(std::int64_t duration_ns);
  void send_feed_item(const FeedItem& item);
  // The epoch of the only active publisher, if every reader is live in it.
  [[nodiscard]] std::optional<Epoch> find_settled_epoch() const;
  [[nodiscard]] std::size_t count_ready_standbys() const;
  [[nodiscard]] std::string describe_readers() const;
  void write_log(const std::string& text);

  Random random;
  ClusterConfig config;
  FaultKinds kinds;
  FeedModel feed;
  Truth truth;
  Network network;
  std::vector<std::unique_ptr<Host>> hosts;
  std::vector<FeedLine> feed_lines;                     // By host index.
  std::vector<std::unique_ptr<ReaderChecker>> readers;  // kReadersPerHost for each host in turn.
  OldSender old_sender;
  std::int64_t now_ns = 0;
  std::int64_t feed_silence_start_ns = 0;
  std::int64_t feed_silence_end_ns = 0;
  std::int64_t burst_end_ns = 0;
  std::int64_t burst_size = 0;
  std::string log;

 private:
  void record_epoch(std::uint32_t host_index, const StreamState& state);
  void generate_feed();
  void run_old_sender();

  bool has_logged_violation_ = false;
  std::uint64_t feed_step_count_ = 0;
  std::int64_t next_feed_message_ns_ = 0;
};

}  // namespace furlong::simulation
