#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <tuple>

#include "metrics/event_history.hpp"
#include "metrics/statistics_file.hpp"
#include "protocol/cluster_config.hpp"
#include "segment/segment_view.hpp"

namespace furlong {

// Writes a host's event history, on the monitor's thread of its writer. Readers report their own events with exact
// times. Those of the writer are changes of its counters, and so are as exact as the interval between two calls.
class EventCollector {
 public:
  // `config`, `counters` and `readers` outlive the collector.
  EventCollector(const ClusterConfig& config, const HostConfig& host, Role role, const Counters& counters,
                 const SegmentView& view, StatisticsMirror& readers);

  void collect_events();

 private:
  // Something that lasts: its kind, cause and detail.
  using Condition = std::tuple<std::string, std::string, std::string>;

  void open_history();
  void collect_reader_events(const ReaderEventBatch& batch);
  void collect_counter_changes();
  void collect_conditions();
  void add_writer_event(const Condition& condition, bool is_continuation = false);

  const ClusterConfig& config_;
  std::string directory_;
  Role role_;
  const Counters& counters_;
  SegmentView view_;
  StatisticsMirror& readers_;
  std::uint64_t source_id_;
  std::optional<EventHistory> history_;
  bool has_open_failed_ = false;

  std::int64_t now_ns_ = 0;  // Of this call.
  std::int64_t previous_call_ns_ = 0;
  std::int64_t wall_clock_offset_ns_ = 0;
  std::map<Counter, std::uint64_t> counter_values_;
  Epoch epoch_;
  std::set<Condition> conditions_;
  std::map<std::string, std::int64_t> next_log_times_ns_;  // By cause.
};

}  // namespace furlong
