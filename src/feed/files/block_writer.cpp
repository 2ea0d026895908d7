#include "feed/files/block_writer.hpp"

#include <algorithm>
#include <utility>

namespace furlong {
namespace {

// A keyframe has about four entries for each instrument, so keyframes are about 3% of the entries.
constexpr std::uint64_t kKeyframeIntervalPerInstrument = 128;
constexpr std::uint64_t kMinKeyframeInterval = 1U << 17U;
constexpr std::size_t kTablePrefetchDistance = 16;

}  // namespace

BlockWriter::BlockWriter(std::string_view magic, std::int64_t start_time_ns) : header_{.start_time_ns = start_time_ns} {
  std::ranges::copy(magic, header_.magic.begin());
}

void BlockWriter::resume_from(MarketTable table) {
  table_ = std::move(table);
  table_.apply_entry(make_freshness_marker(false));
  write_keyframe();
}

void BlockWriter::begin_file(OutputFile& output, std::uint32_t part_number) {
  output_ = &output;
  const bool is_continuation = previous_type_ == BlockType::kEnd;
  if (is_continuation) header_.previous_block_checksum = 0;
  header_.part_number = part_number;
  header_.checksum = compute_header_checksum(header_);
  output.append_value(header_);
  keyframe_offset_ = output.get_size();
  if (is_continuation) write_keyframe();
}

void BlockWriter::append_block(const TraceBuffer& entries) {
  const std::uint64_t interval = kKeyframeIntervalPerInstrument * table_.get_instrument_count();
  if (count_since_keyframe_ >= std::max(interval, kMinKeyframeInterval) && can_begin_file()) write_keyframe();
  for (std::size_t index = 0; index < entries.size(); ++index) {
    table_.prefetch_entry(entries.updates[std::min(index + kTablePrefetchDistance, entries.size() - 1)]);
    table_.apply_and_flag_entry(entries.updates[index]);
  }
  count_since_keyframe_ += entries.size();
  last_time_ns_ = entries.times_ns.back();
  write_block(BlockType::kEntries, entries);
}

void BlockWriter::finish_file() { write_block(BlockType::kEnd, {}); }

void BlockWriter::write_keyframe() {
  keyframe_offset_ = output_->get_size();
  count_since_keyframe_ = 0;
  TraceBlock block;
  block.append(last_time_ns_, make_freshness_marker(table_.is_live()));
  table_.emit_snapshot([&](const Update& entry) {
    if (block.updates.size() == kMaxBlockEntryCount) {
      write_block(BlockType::kKeyframe, block.get_buffer());
      block.resize(0);
    }
    block.append(last_time_ns_, entry);
  });
  write_block(BlockType::kKeyframe, block.get_buffer());
}

void BlockWriter::write_block(BlockType type, const TraceBuffer& entries) {
  if (std::exchange(previous_type_, type) != type && type != BlockType::kEnd) encoder_.clear_history();
  const auto payload = entries.size() != 0 ? encoder_.encode_block(entries) : std::span<const std::byte>();
  BlockHeader header{.type = type,
                     .entry_count = static_cast<std::uint16_t>(entries.size()),
                     .time_ns = entries.size() != 0 ? entries.times_ns.front() : last_time_ns_,
                     .keyframe_offset = keyframe_offset_,
                     .payload_checksum = compute_file_checksum(payload),
                     .payload_size = static_cast<std::uint32_t>(payload.size())};
  header.checksum = compute_header_checksum(header, output_->get_size() + header_.checksum);
  output_->append_value(header);
  if (!payload.empty()) output_->append(payload);
}

std::uint64_t write_binary_feed(Trace& trace, OutputFile& output) {
  BlockWriter writer(kBinaryFeedMagic, trace.get_start_time_ns());
  writer.begin_file(output);
  std::uint64_t update_count = 0;
  for (TraceBlock block; read_block(trace, block, kMaxBlockEntryCount);) {
    writer.append_block(block.get_buffer());
    update_count += block.updates.size() - std::ranges::count_if(block.updates, is_marker, &Update::kind);
  }
  writer.finish_file();
  output.commit();
  return update_count;
}

}  // namespace furlong
