#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "metrics/counters.hpp"
#include "os/mapping.hpp"

namespace furlong {

struct StatisticsPage;

// Publishes one process's counters as a file in the stream's statistics directory, which the segment's writer creates.
// The process holds a lock on the file, which tells observers that it is alive.
//
// Prices do not depend on monitoring: if the file cannot be created, as on a full or read-only filesystem, the counters
// stay in private memory until restore succeeds.
class StatisticsFile {
 public:
  StatisticsFile(const std::string& directory, const std::string& stream, Role role, const std::string& name);
  StatisticsFile(const StatisticsFile&) = delete;
  StatisticsFile& operator=(const StatisticsFile&) = delete;
  ~StatisticsFile();

  // The address stays the same across restore.
  [[nodiscard]] Counters& get_counters() noexcept;
  [[nodiscard]] Role get_role() const noexcept;

  // Creates the file if it is missing, at most once a second after a failure. Returns whether it exists, in which case
  // the call is one system call.
  bool restore() noexcept;
  // The same, also directly after a failure.
  void restore_now() noexcept;
  // True if the host had a writer, and none is running. Three system calls.
  [[nodiscard]] bool has_writer_exited() const noexcept;
  // Whether StatisticsMirror::mark_stopped_readers has marked this process. One system call.
  [[nodiscard]] bool was_stopped() const noexcept;

 private:
  void create_file();
  void lock_writer_marker();

  std::string directory_path_;
  std::string writer_marker_path_;
  FileDescriptor writer_marker_;
  std::string path_;
  std::string stop_marker_path_;
  FileDescriptor descriptor_;
  std::unique_ptr<StatisticsPage, void (*)(StatisticsPage*)> page_;
  std::int64_t next_attempt_ns_ = 0;
};

// The events that one reader has appended since the last call.
struct ReaderEventBatch {
  std::string id;  // As in ProcessStatistics.
  std::string name;
  int process_id = 0;
  std::uint64_t first_index = 0;  // Counts the reader's events from 0.
  bool has_lost_events = false;   // The ring overwrote some since the last call.
  std::vector<ReaderEvent> events;
};

// The host's writer holds each reader's file open, and so can read its last events after it has exited. It also keeps
// readers visible whose files were deleted, as logind's RemoveIPC does when their user logs out: a live reader makes no
// system call, so it cannot notice, and the writer publishes a copy instead.
class StatisticsMirror {
 public:
  StatisticsMirror(const std::string& directory, const std::string& stream);

  // Opens the files of new readers up to a limit, closes those of dead ones, and creates a copy of each deleted one.
  void scan_directory();
  [[nodiscard]] bool has_directory_changed() const noexcept;
  void refresh_copies();
  // Starts with all that each reader's ring still has.
  [[nodiscard]] std::vector<ReaderEventBatch> read_events();
  // Creates a marker file for each reader that is stopped, and removes it at the second call that finds it running.
  void mark_stopped_readers();

 private:
  struct ReaderFile {
    FileDescriptor original;
    FileDescriptor copy;
    std::string name;
    int process_id = 0;
    std::uint64_t next_event_index = 0;
    int marker_call_count = 1;  // Until its marker is removed. An earlier writer may have left one.
  };

  std::string directory_path_;
  std::filesystem::file_time_type scanned_write_time_;
  std::map<std::string, ReaderFile> files_;  // By path.
};

struct ProcessStatistics {
  Role role{};
  int process_id = 0;
  std::string name;
  std::unique_ptr<Counters> counters;  // A copy.
  std::string id;                      // Tells apart the readers of one process, and those of different PID namespaces.
  std::int64_t start_time_ns = 0;      // Since the Unix epoch.
};

// True for a user for whom read_statistics finds no process.
[[nodiscard]] bool is_statistics_access_denied(const std::string& directory, const std::string& stream);
// Throws std::runtime_error for such a user.
void require_statistics_access(const std::string& directory, const std::string& stream);

// Reads the files of the live processes, and removes those of dead ones where permitted.
[[nodiscard]] std::vector<ProcessStatistics> read_statistics(const std::string& directory, const std::string& stream);

}  // namespace furlong
