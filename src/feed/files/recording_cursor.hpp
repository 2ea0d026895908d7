#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "feed/files/block_reader.hpp"

namespace furlong {

// Reads the entries of a recording's parts in order, while its recorder may still be writing. It opens each part with
// its keyframe, so the caller sees from the positions whether anything is missing in between. That includes the rest of
// a damaged part, and a later part with another content than the first.
class RecordingCursor {
 public:
  // Starts at the last keyframe that is not after start_after, or else before start_time_ns, or else at the first
  // entry. Throws std::runtime_error.
  RecordingCursor(std::string path, const std::string& stream, const ReaderPosition& start_after,
                  std::optional<std::int64_t> start_time_ns);

  // Up to one block, valid until the next call. Empty at the recording's present end.
  [[nodiscard]] TraceBuffer read_entries() noexcept;
  // The entries' times count from it. It is in ns since the Unix epoch.
  [[nodiscard]] std::int64_t get_base_time_ns() const noexcept { return base_time_ns_; }
  [[nodiscard]] bool has_only_trades() const noexcept { return (content_.flags & RecordedContent::kOnlyTrades) != 0; }
  // Whether it starts later than it should, because the earlier parts have only selected symbols.
  [[nodiscard]] bool has_skipped_parts() const noexcept { return has_skipped_parts_; }

 private:
  void adopt_part(std::uint32_t part_number, std::unique_ptr<BlockFileTrace> part);
  [[nodiscard]] std::size_t read_part() noexcept;
  // False if there is none yet.
  [[nodiscard]] bool advance_part();

  std::string path_;
  RecordedContent content_;
  std::uint32_t part_number_ = 0;  // 0: the recording has no parts.
  std::unique_ptr<BlockFileTrace> part_;
  bool is_growing_ = true;  // No later part has been seen, so the recorder can still append to part_.
  bool has_skipped_parts_ = false;
  std::int64_t base_time_ns_ = 0;
  TraceBlock block_{kMaxBlockEntryCount};
};

}  // namespace furlong
