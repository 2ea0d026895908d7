#pragma once

#include <cstdint>
#include <string_view>

#include "feed/files/block_format.hpp"
#include "feed/files/entry_codec.hpp"
#include "feed/files/market_table.hpp"
#include "feed/files/output_file.hpp"

namespace furlong {

// Writes one trace to one or several consecutive files of version 2. A write error throws std::runtime_error.
class BlockWriter {
 public:
  BlockWriter(std::string_view magic, std::int64_t start_time_ns);

  void set_content(const RecordedContent& content) noexcept { header_.content = content; }
  // Before the first file: it continues the part whose last block has this checksum. resume_from follows begin_file.
  void set_previous_part(std::uint32_t last_block_checksum) noexcept {
    header_.previous_block_checksum = last_block_checksum;
  }
  // Writes the opening keyframe. `table` is the state at the end of the previous part.
  void resume_from(MarketTable table);
  [[nodiscard]] const MarketTable& get_table() const noexcept { return table_; }
  // Every file but the first opens with a keyframe. `output` must stay valid until finish_file returns.
  void begin_file(OutputFile& output, std::uint32_t part_number = 0);
  // Writes one block of 1 to kMaxBlockEntryCount entries, after a keyframe if one is due.
  void append_block(const TraceBuffer& entries);
  // Makes the state at the end of the file quick to read, if a later run can continue it.
  void write_last_keyframe() {
    if (can_begin_file() && table_.get_position().epoch != Epoch{}) write_keyframe();
  }
  void finish_file();
  // False while a keyframe would split a snapshot.
  [[nodiscard]] bool can_begin_file() const noexcept { return !table_.is_inside_snapshot(); }

 private:
  void write_keyframe();
  void write_block(BlockType type, const TraceBuffer& entries);

  BlockFileHeader header_;
  OutputFile* output_ = nullptr;
  EntryEncoder encoder_;
  MarketTable table_;
  BlockType previous_type_{};
  std::uint64_t keyframe_offset_ = 0;
  std::uint64_t count_since_keyframe_ = 0;
  std::int64_t last_time_ns_ = 0;
};

// Writes the rest of `trace` as a binary feed file, and commits it. Returns the number of updates and feed gaps.
std::uint64_t write_binary_feed(Trace& trace, OutputFile& output);

}  // namespace furlong
