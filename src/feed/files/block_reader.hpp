#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "feed/files/block_format.hpp"
#include "feed/files/byte_stream.hpp"
#include "feed/files/entry_codec.hpp"
#include "feed/files/entry_validator.hpp"
#include "feed/files/file_options.hpp"

namespace furlong {

// A binary feed file or a recording of version 2. No entry is returned before its block's checksums have been verified.
// Instrument ids are the file's, whatever max_instruments is. Opening and reading throw std::runtime_error.
class BlockFileTrace final : public BufferedTrace {
 public:
  BlockFileTrace(ByteStream stream, const FileOptions& options);

  [[nodiscard]] std::int64_t get_start_time_ns() override { return header_.start_time_ns + first_time_ns_; }
  // Finds the keyframe by bisection, which needs no index and so also works in an unfinished recording.
  void skip_toward(std::int64_t time_ns) override;
  // The last entry's time on the file's clock, found in the same way. No call may follow.
  [[nodiscard]] std::int64_t find_end_time_ns();

  // True if this file is the part of a recording after `previous`, and that one was read up to its end block.
  [[nodiscard]] bool is_continuation_of(const BlockFileTrace& previous) const noexcept;
  void omit_first_keyframe() noexcept { needs_keyframe_ = false; }

 private:
  bool decode_next() override;
  [[nodiscard]] std::optional<BlockHeader> peek_block_header();
  [[nodiscard]] std::optional<BlockHeader> find_block_header(std::uint64_t begin_offset, std::uint64_t end_offset);
  [[nodiscard]] std::optional<BlockHeader> find_last_block(std::int64_t end_time_ns);
  [[nodiscard]] std::optional<std::span<const std::byte>> peek_payload(const BlockHeader& header);
  void decode_entries(const BlockHeader& header, std::span<const std::byte> payload);
  void finish_at_invalid_block(std::size_t block_size);

  ByteStream stream_;
  std::function<void(std::string_view)> report_warning_;
  BlockFileHeader header_;
  bool is_recording_;
  EntryDecoder decoder_;
  EntryValidator validator_;
  std::int64_t first_time_ns_ = 0;  // The entry time that is scheduled time 0.
  BlockType previous_type_{};
  bool needs_keyframe_ = true;
  bool is_finished_ = false;
};

}  // namespace furlong
