#pragma once

#include <optional>
#include <string>

#include "segment/segment_file.hpp"

namespace furlong {

// Finds a host's segment for a read-only user, and finds it again after the file was replaced.
class SegmentProvider {
 public:
  virtual ~SegmentProvider() = default;

  // A segment other than the one returned last, if there is one now. That invalidates the earlier view.
  // Throws std::runtime_error for a segment that cannot be read; the earlier view then stays valid.
  [[nodiscard]] virtual std::optional<SegmentView> find_new_segment() = 0;
  // Unmaps the segment returned last if it was removed or replaced. True if it did, which invalidates its view.
  [[nodiscard]] virtual bool release_removed_segment() noexcept { return false; }
  // False if the segment and the clock advance only between a subscriber's calls, so that waiting has no effect.
  [[nodiscard]] virtual bool is_real_time() const noexcept { return true; }
  // Whether a subscriber publishes its counters beside the segment.
  [[nodiscard]] virtual bool has_statistics_directory() const noexcept { return false; }
};

class FileSegmentProvider : public SegmentProvider {
 public:
  // With rule_hash, it ignores a segment whose stream is partitioned by another rule.
  FileSegmentProvider(std::string directory, std::string stream, std::optional<std::uint64_t> rule_hash = {})
      : directory_(std::move(directory)), stream_(std::move(stream)), rule_hash_(rule_hash) {}

  std::optional<SegmentView> find_new_segment() override {
    if (file_ && file_->is_current()) return std::nullopt;
    std::optional<SegmentFile> file = SegmentFile::open_for_reader(directory_, stream_);
    if (!file || !is_same_clock(file->get_view().get_geometry().clock, clock_)) return std::nullopt;
    if (rule_hash_ && file->get_view().get_geometry().partition_rule_hash != rule_hash_) return std::nullopt;
    file_ = std::move(file);
    return file_->get_view();
  }

  bool release_removed_segment() noexcept override {
    if (!file_ || file_->is_current()) return false;
    file_.reset();
    return true;
  }

 private:
  std::string directory_;
  std::string stream_;
  std::optional<std::uint64_t> rule_hash_;
  ClockIdentity clock_ = read_clock_identity();
  std::optional<SegmentFile> file_;
};

}  // namespace furlong
