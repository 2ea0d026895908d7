#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <string>

#include "os/mapping.hpp"
#include "os/stream_path.hpp"
#include "os/truncation_guard.hpp"
#include "segment/segment_view.hpp"

namespace furlong {

// Creates `directory` and the stream's statistics directory in it. An empty `group` means the process's own.
void create_statistics_directory(const std::string& directory, const std::string& stream, const std::string& group);

// The host's event history outlives the other files, so its name has the user id of its writer, and it is no obstacle
// to another user's daemons. The first function creates it. The second opens that of the segment's owner or, without a
// segment, the caller's own. Both throw std::runtime_error.
[[nodiscard]] FileDescriptor open_history_for_writer(const std::string& directory, const std::string& stream,
                                                     const std::string& group);
[[nodiscard]] FileDescriptor open_history_for_reader(const std::string& directory, const std::string& stream);

// Removes the stream's other files from `directory`, unless a daemon or a reader uses them. A paused reader keeps a
// removed segment's memory allocated, whereas the next writer reuses a segment that still has its name.
void remove_unused_stream_files(const std::string& directory, const std::string& stream);

// A mapped segment file. A file is complete before it gets its name, and no writer changes its size. If
// something else does, its users read zeros, which fail every checksum.
class SegmentFile {
 public:
  struct WriterOptions {
    std::string directory;
    std::string stream;
    std::uint64_t ring_slots = 0;
    std::uint32_t max_instruments = 0;
    std::int64_t max_age_ns = 0;
    std::string group;  // Empty: the process's own.
    std::uint32_t user_kind_count = 0;
    std::uint32_t book_depth = 0;
    std::uint32_t partition_index = 0;
    std::uint32_t partition_count = 1;
    std::uint64_t partition_rule_hash = 0;
    std::string site;  // Empty in a cluster without sites.
  };

  // Takes the stream's writer lock for the lifetime of the result. Keeps an existing file of the same geometry, so that
  // its readers stay attached, and replaces any other. Also creates the statistics directory.
  [[nodiscard]] static SegmentFile open_for_writer(const WriterOptions& options);

  // Empty if the file does not exist. Throws std::runtime_error if it is not a readable segment of `stream`.
  [[nodiscard]] static std::optional<SegmentFile> open_for_reader(const std::string& directory,
                                                                  const std::string& stream);

  [[nodiscard]] std::span<std::byte> get_bytes() const noexcept { return mapping_.get_bytes(); }
  [[nodiscard]] const SegmentView& get_view() const noexcept { return view_; }
  // False once the path was removed, names another file or was truncated. One system call.
  [[nodiscard]] bool is_current() const noexcept;

 private:
  SegmentFile(std::string path, const FileDescriptor& descriptor, Mapping::Access access);
  [[nodiscard]] static std::optional<SegmentFile> reuse_file(const std::string& path, const SegmentGeometry& geometry,
                                                             gid_t group_id);
  static void remove_segment(const std::string& path, std::size_t required_bytes);

  std::string path_;
  dev_t device_ = 0;
  ino_t inode_ = 0;
  FileDescriptor lock_;  // Declared before the mapping, so that it is released after it.
  Mapping mapping_;
  TruncationGuard guard_;
  SegmentView view_;
};

}  // namespace furlong
