#pragma once

#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "metrics/standby_readiness.hpp"
#include "metrics/statistics_file.hpp"
#include "node/event_collector.hpp"
#include "node/headroom_monitor.hpp"
#include "node/host_list_reloader.hpp"
#include "node/invalid_instrument_counter.hpp"
#include "node/path_monitor.hpp"
#include "node/segment_scrubber.hpp"
#include "segment/segment_file.hpp"
#include "transport/udp/udp_socket.hpp"

namespace furlong {

// A thread that does a node's slow work ten times a second, so that the polling threads neither log nor touch the
// filesystem. It logs changes of the counters, a bounded number of lines a second, totals the sockets' statistics,
// reloads the hosts, writes the event history, restores deleted statistics files, and checks that the segment file
// still exists, and is intact and fresh.
class NodeMonitor {
 public:
  // The arguments outlive the monitor. `segment_file` is null for a node that is not the writer. Without has_thread,
  // the owner calls run_checks, and reloads the hosts itself.
  NodeMonitor(StatisticsFile& statistics_file, HostListReloader& reloader, std::vector<const UdpSocket*> sockets,
              const SegmentFile* segment_file, std::function<void()> periodic_task = {}, bool has_thread = true);
  NodeMonitor(const NodeMonitor&) = delete;
  NodeMonitor& operator=(const NodeMonitor&) = delete;
  ~NodeMonitor();

  void run_checks();

  [[nodiscard]] bool is_segment_removed() const noexcept { return is_segment_removed_.load(std::memory_order_relaxed); }
  [[nodiscard]] SegmentScrubber& get_scrubber() noexcept { return scrubber_; }

 private:
  struct LogState {
    std::uint64_t logged_value = 0;
    std::int64_t next_log_time_ns = 0;
  };

  void run_thread(const std::stop_token& stop_token);
  void record_changes();
  void total_socket_statistics();
  void log_changes();
  void log_publisher_state();
  void check_freshness();
  void check_completeness();
  void maintain_statistics_files();

  StatisticsFile& statistics_file_;
  HostListReloader& reloader_;
  StatisticsMirror statistics_mirror_;
  std::uint64_t check_count_ = 0;
  Counters& counters_;
  std::vector<const UdpSocket*> sockets_;
  const SegmentFile* segment_file_;
  std::function<void()> periodic_task_;
  std::vector<LogState> log_states_;
  bool has_thread_;
  PathMonitor path_monitor_{counters_};
  HeadroomMonitor headroom_;
  InvalidInstrumentCounter invalid_instruments_;
  std::optional<EventCollector> events_;  // Of a writer.
  int last_send_errno_ = 0;
  std::uint64_t stale_check_count_ = 0;  // Consecutive.
  bool is_staleness_logged_ = false;
  bool is_conflict_logged_ = false;
  StandbyReadiness logged_readiness_ = StandbyReadiness::kReady;
  alignas(64) std::atomic<bool> is_segment_removed_ = false;
  SegmentScrubber scrubber_;
  std::jthread thread_;  // Last, so that it is joined first.
};

}  // namespace furlong
