#pragma once

#include <deque>
#include <list>
#include <memory>
#include <optional>
#include <set>

#include "config/config.hpp"
#include "node/host_transport.hpp"
#include "node/node.hpp"
#include "node/partition_demand.hpp"
#include "node/reload_request.hpp"
#include "node/running_file.hpp"

namespace furlong {

// The receiver or the recovery server of a file with [[streams]]: one node for each of the host's streams, on the
// host's threads and one set of ports. A partition that the host takes on demand has a node only while a
// reader needs it. The thread that constructs it does the slow work, and is not pinned.
//
// Invariant: starting, stopping or restarting a stream changes nothing that another stream uses.
class StreamPool {
 public:
  // Throws std::runtime_error if no stream can start. Otherwise maintain_streams retries those that cannot.
  // running_file has `file`, and gets that of each reload that is applied.
  StreamPool(const ClusterFile& file, const std::string& host_name, Role role,
             std::shared_ptr<RunningFile> running_file);

  // Call it ten times a second. It runs each stream's monitor, restarts a stream that has failed, follows the readers'
  // demand, and applies a reload.
  void maintain_streams();
  // Whether every thread has finished a round since this last returned true. One other thread may call it.
  [[nodiscard]] bool check_progress() noexcept;

 private:
  struct Stream {
    Config config;
    StreamPlacement placement;
    std::unique_ptr<Node> node;  // Null while it cannot start, or is not needed.
    std::int64_t demand_end_ns = 0;
    std::int64_t next_start_ns = 0;
    std::string start_error;
  };
  // One role's sockets and threads.
  struct ThreadGroup {
    std::unique_ptr<SharedPorts> ports;
    std::deque<StreamThread> threads;
  };

  void start_threads(ThreadGroup& group, Port control_port, const std::vector<int>& cpus,
                     StreamThread::Options options);
  Stream& add_stream(const Config& config);
  void start_stream(Stream& stream) const;  // Several threads may call it, for different streams.
  [[nodiscard]] bool is_needed(Stream& stream);
  // Stops a stream that has failed or is not needed. Returns whether it is due to start.
  [[nodiscard]] bool review_stream(Stream& stream);
  void start_and_stop_streams();
  static void report_start_error(Stream& stream, const std::runtime_error& error);
  void reload_streams();
  void keep_taken_streams(const ClusterFile& file);
  void remove_stream_files();
  [[nodiscard]] std::uint64_t count_unrouted_datagrams() const noexcept;
  void log_unrouted_datagrams();

  ClusterConfig shared_config_;
  std::shared_ptr<RunningFile> running_file_;
  HostConfig host_;
  Role role_;
  ReloadListener reload_listener_;
  PartitionDemand demand_;
  ThreadGroup writer_group_;
  ThreadGroup recovery_group_;
  ThreadGroup relay_group_;
  std::uint64_t logged_unrouted_count_ = 0;
  std::int64_t next_log_ns_ = 0;
  std::int64_t leave_end_ns_ = 0;          // Until then, other hosts may send a partition that this one has left.
  std::set<std::string> removed_streams_;  // Those whose segment a process still uses.
  std::list<Stream> streams_;              // Last, so that they stop before their threads.
};

}  // namespace furlong
