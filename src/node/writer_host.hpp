#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <exception>
#include <string>
#include <thread>

#include "metrics/statistics_file.hpp"
#include "node/host_list_reloader.hpp"
#include "node/host_transport.hpp"
#include "node/node_context.hpp"
#include "node/reader_waker.hpp"
#include "protocol/loop_context.hpp"
#include "protocol/membership/membership.hpp"
#include "segment/segment_file.hpp"
#include "segment/segment_writer.hpp"

namespace furlong {

// What a receiver and a publisher both own: the host's segment, a statistics file, and a Receiver's transport.
class WriterHost {
 public:
  // Throws std::runtime_error.
  WriterHost(const ClusterConfig& config, const HostConfig& host, Role role, StreamPlacement* placement = nullptr);
  WriterHost(const WriterHost&) = delete;
  WriterHost& operator=(const WriterHost&) = delete;
  ~WriterHost() {
    if (std::uncaught_exceptions() != 0) return;  // An error is no clean stop.
    const StreamState& state = writer_.get_state();
    const bool has_played = (state.flags & kOriginFlag) != 0 && is_replay_session(state.feed_session_id);
    writer_.stop();
    if (has_played) FileDescriptor(open(get_stop_file_path().c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  }

  [[nodiscard]] const HostContext& get_context() const noexcept { return context_; }
  [[nodiscard]] const SegmentFile& get_segment_file() const noexcept { return segment_file_; }
  [[nodiscard]] SegmentWriter& get_writer() noexcept { return writer_; }
  [[nodiscard]] const SegmentWriter& get_writer() const noexcept { return writer_; }
  [[nodiscard]] const UdpSocket& get_writer_socket() const noexcept { return transport_.get_control_socket(); }
  [[nodiscard]] const HostTransport& get_transport() const noexcept { return transport_; }
  [[nodiscard]] LoopContext get_loop_context() noexcept {
    return {config_, transport_.get_transport(), clock_, context_.counters, &member_client_};
  }
  [[nodiscard]] StatisticsFile& get_statistics_file() noexcept { return statistics_file_; }
  [[nodiscard]] HostListReloader& get_reloader() noexcept { return reloader_; }
  // False unless this host's last writer stopped cleanly.
  [[nodiscard]] bool has_last_writer_stopped() const noexcept {
    return (last_state_.flags & kStoppedFlag) != 0 || had_stop_file_;
  }
  [[nodiscard]] bool has_new_hosts() const noexcept { return reloader_.get_version() != config_.host_list_version; }
  // Returns whether they changed.
  bool update_hosts() {
    if (!reloader_.update_hosts(config_)) [[likely]]
      return false;
    add_server_paths(config_, context_.get_host(), context_.counters);
    return true;
  }
  // On the monitor's thread.
  void follow_interfaces() noexcept { maintain_host_transport(reloader_.get_config(), transport_.get_sockets()); }

 private:
  // An empty file that records a replay's clean stop until the next writer starts. Unlike the segment, it outlasts
  // `furlong up`, the stream's removal and a change of the segment's geometry.
  [[nodiscard]] std::string get_stop_file_path() const {
    return get_stream_path(context_.get_host().directory, config_.stream, ".stopped");
  }

  ClusterConfig config_;
  SegmentFile segment_file_;  // Before the sockets, so that a second writer is told about the lock, not about a port.
  StatisticsFile statistics_file_;
  HostTransport transport_;
  StreamState last_state_ = segment_file_.get_view().read_last_state();  // Before writer_ changes its flags.
  SegmentWriter writer_;
  std::jthread table_population_;
  ReaderWaker waker_{writer_};
  HostContext context_;
  bool had_stop_file_ = unlink(get_stop_file_path().c_str()) == 0;
  HostClock clock_;
  HostListReloader reloader_;
  MemberClient member_client_;
};

}  // namespace furlong
