#pragma once

#include <cstdint>
#include <optional>
#include <string>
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
  // Unless is_seekable, it is the start time.
  [[nodiscard]] std::int64_t find_end_time_ns();
  [[nodiscard]] bool is_seekable() const noexcept { return stream_.get_seekable_size().has_value(); }
  // Equal in the parts of one run of a recorder. Empty for any other file.
  [[nodiscard]] std::optional<std::int64_t> get_run_id() const noexcept {
    return header_.part_number != 0 ? std::optional(header_.start_time_ns) : std::nullopt;
  }

  // True if this file is the part of a recording after `previous`, and that one was read up to its end block.
  [[nodiscard]] bool is_continuation_of(const BlockFileTrace& previous) const noexcept;
  // True if a later run of the recorder began this file with the state at which reading `previous` has ended.
  [[nodiscard]] bool is_resumption_of(const BlockFileTrace& previous) const noexcept {
    return header_.previous_block_checksum != 0 && header_.previous_block_checksum == previous.last_block_checksum_ &&
           header_.part_number == previous.header_.part_number + 1;
  }
  // That of the last block header that was read, which depends on its file, its offset and its entries.
  [[nodiscard]] std::uint32_t get_last_block_checksum() const noexcept { return last_block_checksum_; }
  void omit_first_keyframe() noexcept { needs_keyframe_ = false; }
  [[nodiscard]] const RecordedContent& get_content() const noexcept { return header_.content; }
  // While it is set, a read of a seekable file stops before an invalid block, and the next read tries that block again.
  void set_growing(bool is_growing) noexcept { is_growing_ = is_growing && is_seekable(); }

 private:
  struct InvalidBlock {
    std::uint64_t offset = 0;
    bool is_unwritten = false;  // It is truncated, or has a sector of zeros.
    bool is_last = false;       // It is unwritten, and only zeros follow.
  };

  bool decode_next() override;
  [[nodiscard]] std::optional<BlockHeader> peek_block_header();
  [[nodiscard]] std::optional<BlockHeader> find_block_header(std::uint64_t end_offset);
  [[nodiscard]] std::optional<BlockHeader> find_last_block(std::int64_t end_time_ns);
  [[nodiscard]] std::optional<std::span<const std::byte>> peek_payload(const BlockHeader& header);
  void decode_entries(const BlockHeader& header, std::span<const std::byte> payload);
  void skip_invalid_block(std::size_t block_size);
  [[nodiscard]] bool resume_after(const InvalidBlock& block);
  [[nodiscard]] bool has_end_block();
  [[nodiscard]] std::string describe_damage(std::uint64_t offset) const;

  ByteStream stream_;
  std::function<void(std::string_view)> report_warning_;
  BlockFileHeader header_;
  bool is_recording_;
  EntryDecoder decoder_;
  EntryValidator validator_;
  std::int64_t first_time_ns_ = 0;  // The entry time that is scheduled time 0.
  BlockType previous_type_{};
  std::uint32_t last_block_checksum_ = 0;
  std::optional<InvalidBlock> invalid_block_;  // Skipped, and not yet reported.
  std::string unwritten_error_;  // Thrown at an end block, because a finished file has no unwritten sector.
  bool has_entries_ = false;
  bool needs_keyframe_ = true;
  bool is_finished_ = false;
  bool is_growing_ = false;
};

}  // namespace furlong
