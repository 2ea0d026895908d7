#pragma once

#include <cstdint>
#include <functional>
#include <future>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "feed/files/block_writer.hpp"
#include "feed/files/instrument_id_map.hpp"
#include "feed/files/recording_parts.hpp"
#include "feed/wall_clock.hpp"
#include "os/mapping.hpp"

namespace furlong {

struct RecordingOptions {
  std::string path;                     // With either limit, the files are PATH.000001, PATH.000002 and so on.
  bool should_overwrite = false;        // Otherwise existing parts are continued, and an existing PATH is an error.
  std::uint64_t rotate_size_bytes = 0;  // 0: no limit. A file's first keyframe does not count.
  std::int64_t rotate_interval_ns = 0;  // 0: no limit.
  bool is_trades_only = false;
  RecordedContent content;  // A Recorder sets it.
  std::function<std::int64_t()> read_wall_clock = get_wall_time_ns;
  // Called by the polling thread for each block, and repeatedly while that thread waits for the disk.
  std::function<void()> report_liveness = [] {};
  std::function<void()> check_snapshot;  // Precedes the recording of each snapshot, and may throw.

  [[nodiscard]] bool is_rotated() const noexcept { return rotate_size_bytes != 0 || rotate_interval_ns != 0; }
};

// The end of an earlier run, if the next part can continue it. The caller holds lock_parts.
[[nodiscard]] std::optional<PartEnd> find_previous_end(const RecordingOptions& options);

// The files that --overwrite removes: the recording at `path` in both of its forms, but no other file that only has the
// name of a part. Throws std::runtime_error if one cannot be verified.
[[nodiscard]] std::vector<std::string> find_old_files(const std::string& path);

// The files of one recording. Every failure throws std::runtime_error.
class RecordingOutput {
 public:
  // With previous_end, resume_from must precede the entries, which continue that state.
  RecordingOutput(RecordingOptions options, std::int64_t start_time_ns, FileDescriptor lock,
                  const std::optional<PartEnd>& previous_end);
  RecordingOutput(const RecordingOptions& options, std::int64_t start_time_ns)
      : RecordingOutput(options, start_time_ns, lock_parts(options.path), std::nullopt) {}

  // Entry time 0, in ns since the Unix epoch.
  [[nodiscard]] std::int64_t get_start_time_ns() const noexcept { return start_time_ns_; }
  // Writes the opening keyframe, with the result of PartEnd::read_table.
  void resume_from(MarketTable table);
  // The state that the entries so far give.
  [[nodiscard]] const MarketTable& get_table() const noexcept { return writer_.get_table(); }
  // Passes the block to the kernel, in the next file if a limit has been reached.
  void write_block(const TraceBuffer& entries);
  // Ends the last file, and synchronizes all with the disk.
  void finish();

 private:
  [[nodiscard]] bool is_rotation_due(std::int64_t time_ns) const noexcept;
  [[nodiscard]] std::int64_t prepare_files(std::int64_t start_time_ns);
  void open_next_file();
  void close_file();

  RecordingOptions options_;
  FileDescriptor lock_;
  std::uint32_t part_number_ = 0;
  std::int64_t start_time_ns_;
  InstrumentIdMap ids_{kMaxFeedInstruments};
  BlockWriter writer_;
  std::unique_ptr<OutputFile> file_;
  std::uint64_t initial_size_ = 0;
  std::int64_t file_start_time_ns_ = 0;
  std::future<void> commit_;  // Of the previous file. Its fsync would otherwise stall the recording.
};

}  // namespace furlong
