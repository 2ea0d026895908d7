#pragma once

#include <memory>
#include <vector>

#include "metrics/statistics_file.hpp"
#include "node/host_sockets.hpp"
#include "node/node_context.hpp"
#include "protocol/receiver/receiver.hpp"
#include "segment/segment_file.hpp"
#include "segment/segment_writer.hpp"

namespace furlong {

// What a receiver and a publisher both own: the host's segment, a statistics file, and a Receiver's three sockets.
class WriterHost {
 public:
  // Throws std::runtime_error.
  WriterHost(const ClusterConfig& config, const HostConfig& host, Role role);
  WriterHost(const WriterHost&) = delete;
  WriterHost& operator=(const WriterHost&) = delete;
  ~WriterHost() = default;

  [[nodiscard]] const HostContext& get_context() const noexcept { return context_; }
  [[nodiscard]] const SegmentFile& get_segment_file() const noexcept { return segment_file_; }
  [[nodiscard]] SegmentWriter& get_writer() noexcept { return writer_; }
  [[nodiscard]] const SegmentWriter& get_writer() const noexcept { return writer_; }
  [[nodiscard]] UdpSocket& get_writer_socket() const noexcept { return *writer_socket_; }

  // One pass of `machine`, which is or contains `receiver`. Returns whether it did any work.
  template <typename Machine>
  bool poll_receiver(Machine& machine, const Receiver& receiver) noexcept {
    const std::int64_t start_ns = get_time_ns();
    const bool is_deferring = receiver.should_defer_live_data() && live_socket_->has_spare_receive_buffer();
    bool has_work = is_deferring ? machine.write_held_updates(start_ns) : receive_live_data(machine, start_ns);
    if (start_ns >= next_control_ns_ + get_control_delay_ns(has_work, start_ns) ||
        (receiver.is_recovering() && !is_deferring)) {
      has_work = poll_control(machine, receiver) || has_work;
    } else if (!has_work) {
      return false;
    }
    record_duty_cycle(context_.counters, start_ns, get_time_ns());
    return has_work;
  }

 private:
  static constexpr std::int64_t kControlIntervalNs = 40 * kMicrosecondNs;
  static constexpr std::int64_t kBacklogControlDelayNs = 200 * kMicrosecondNs;

  // Control work costs least directly after a live batch, when the next one is furthest away. Behind a backlog, its
  // two system calls would follow every batch.
  [[nodiscard]] std::int64_t get_control_delay_ns(bool has_work, std::int64_t now_ns) const noexcept {
    if (!has_work) return kControlIntervalNs;
    return now_ns - live_drained_ns_ > kControlIntervalNs ? kBacklogControlDelayNs : 0;
  }

  template <typename Machine>
  bool receive_live_data(Machine& machine, std::int64_t start_ns) noexcept {
    const ReceiveResult live = receive_once(*live_socket_, machine);
    if (live.is_drained) live_drained_ns_ = start_ns;
    return (live.is_drained && machine.on_live_socket_drained(start_ns)) || !live.batches.empty();
  }

  // Returns whether the next pass should follow at once.
  template <typename Machine>
  bool poll_control(Machine& machine, const Receiver& receiver) noexcept {
    const std::int64_t start_ns = get_time_ns();
    const bool has_repairs =
        drain_socket(repair_socket_.get(), machine, [&] { return receiver.should_read_repair_group(start_ns); });
    const bool has_replies = drain_socket(writer_socket_.get(), machine);
    const std::int64_t now_ns = get_time_ns();
    if (!poll_gate_.is_open(start_ns, now_ns)) return true;
    machine.poll(now_ns);
    next_control_ns_ = start_ns + kControlIntervalNs;
    return has_repairs || has_replies;
  }

  ClusterConfig config_;
  SegmentFile segment_file_;  // Before the sockets, so that a second writer is told about the lock, not about a port.
  std::unique_ptr<UdpSocket> writer_socket_;
  std::unique_ptr<UdpSocket> live_socket_;
  std::unique_ptr<UdpSocket> repair_socket_;
  SegmentWriter writer_;
  StatisticsFile statistics_file_;
  HostContext context_;
  PollGate poll_gate_;
  std::int64_t next_control_ns_ = kNoTimeNs;
  std::int64_t live_drained_ns_ = kNoTimeNs;
};

}  // namespace furlong
