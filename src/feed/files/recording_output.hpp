#pragma once

#include <cstdint>
#include <future>
#include <memory>
#include <string>

#include "feed/files/block_writer.hpp"

namespace furlong {

struct RecordingOptions {
  std::string path;  // With either limit, the files are PATH.000001, PATH.000002 and so on.
  bool should_overwrite = false;
  std::uint64_t rotate_size_bytes = 0;  // 0: no limit. A file's first keyframe does not count.
  std::int64_t rotate_interval_ns = 0;  // 0: no limit.
};

// The files of one recording. Every failure throws std::runtime_error.
class RecordingOutput {
 public:
  RecordingOutput(RecordingOptions options, std::int64_t start_time_ns);

  // Passes the block to the kernel, in the next file if a limit has been reached.
  void write_block(const TraceBuffer& entries);
  // Ends the last file, and synchronizes all with the disk.
  void finish();

 private:
  [[nodiscard]] bool is_rotated() const noexcept {
    return options_.rotate_size_bytes != 0 || options_.rotate_interval_ns != 0;
  }
  [[nodiscard]] bool is_rotation_due(std::int64_t time_ns) const noexcept;
  void remove_old_parts() const;
  void open_next_file();
  void close_file();

  RecordingOptions options_;
  BlockWriter writer_;
  std::unique_ptr<OutputFile> file_;
  std::uint32_t part_number_ = 0;
  std::uint64_t initial_size_ = 0;
  std::int64_t file_start_time_ns_ = 0;
  std::future<void> commit_;  // Of the previous file. Its fsync would otherwise stall the recording.
};

}  // namespace furlong
