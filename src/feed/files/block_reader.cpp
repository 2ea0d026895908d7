#include "feed/files/block_reader.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "feed/files/timestamp.hpp"

namespace furlong {
namespace {

constexpr std::uint64_t kSectorSize = 512;
constexpr std::size_t kScanSize = 4096;
constexpr std::uint64_t kNoEndOffset = UINT64_MAX;

}  // namespace

BlockFileTrace::BlockFileTrace(ByteStream stream, const FileOptions& options)
    : stream_(std::move(stream)),
      report_warning_(options.report_warning),
      header_(read_unaligned<BlockFileHeader>(stream_.peek_bytes(sizeof(header_)), 0)),
      is_recording_(stream_.starts_with(kRecordingMagic)),
      validator_(kMaxFeedInstruments, "the format's limit") {
  if (header_.checksum != compute_header_checksum(header_)) stream_.throw_error("damaged: wrong header checksum");
  stream_.read_bytes(sizeof(header_));
  if (!is_recording_) return;
  if (!peek_block_header()) skip_invalid_block(sizeof(BlockHeader));  // The next valid one gives the start time.
  first_time_ns_ =
      std::clamp<std::int64_t>(peek_block_header().value_or(BlockHeader{}).time_ns, 0, kMaxScheduledTimeNs);
  header_.start_time_ns = std::min(header_.start_time_ns, 2 * kMaxScheduledTimeNs);
}

bool BlockFileTrace::is_continuation_of(const BlockFileTrace& previous) const noexcept {
  return previous.previous_type_ == BlockType::kEnd && header_.start_time_ns == previous.header_.start_time_ns &&
         header_.part_number == previous.header_.part_number + 1;
}

std::optional<BlockHeader> BlockFileTrace::peek_block_header() {
  const auto bytes = stream_.peek_available(sizeof(BlockHeader));
  if (bytes.size() != sizeof(BlockHeader)) return std::nullopt;
  const auto header = read_unaligned<BlockHeader>(bytes, 0);
  const bool is_valid = header.checksum == compute_header_checksum(header, stream_.get_offset() + header_.checksum) &&
                        header.type >= BlockType::kEntries && header.type <= BlockType::kEnd &&
                        header.entry_count <= kMaxBlockEntryCount && header.keyframe_offset <= stream_.get_offset() &&
                        header.payload_size <= ByteStream::kMaxReadSize - sizeof(header);
  return is_valid ? std::optional(header) : std::nullopt;
}

// Advances the stream to the next block that starts before end_offset.
std::optional<BlockHeader> BlockFileTrace::find_block_header(std::uint64_t end_offset) {
  while (stream_.get_offset() < end_offset && !stream_.is_at_end()) {
    if (stream_.starts_with(kBlockMagic)) {
      if (const auto header = peek_block_header()) return header;
    }
    const std::string_view text = view_text(stream_.peek_available(kScanSize));
    stream_.read_bytes(std::min(text.find(kBlockMagic.front(), 1), text.size()));
  }
  return std::nullopt;
}

// Leaves the stream at the last block whose first entry time is below end_time_ns, or else at the first block.
std::optional<BlockHeader> BlockFileTrace::find_last_block(std::int64_t end_time_ns) {
  std::optional<BlockHeader> last_header;
  std::uint64_t last_offset = sizeof(header_);
  for (std::uint64_t low = sizeof(header_), high = stream_.get_seekable_size().value_or(0); low < high;) {
    const std::uint64_t middle = low + (high - low) / 2;
    stream_.seek_to(middle);
    const std::optional<BlockHeader> header = find_block_header(high);
    if (header && header->time_ns < end_time_ns) {
      last_header = header;
      last_offset = stream_.get_offset();
      low = last_offset + sizeof(BlockHeader) + header->payload_size;
    } else {
      high = middle;
    }
  }
  stream_.seek_to(last_offset);
  invalid_block_.reset();
  return last_header;
}

void BlockFileTrace::skip_toward(std::int64_t time_ns) {
  if (!is_seekable()) return;
  if (const auto header = find_last_block(first_time_ns_ + time_ns)) stream_.seek_to(header->keyframe_offset);
}

// A block's times do not depend on earlier blocks.
std::int64_t BlockFileTrace::find_end_time_ns() {
  if (!is_seekable()) return get_start_time_ns();
  const BlockHeader header = find_last_block(kMaxScheduledTimeNs).value_or(BlockHeader{});
  const auto payload = header.entry_count != 0 ? peek_payload(header) : std::nullopt;
  TraceBlock block(header.entry_count);
  decoder_.clear_history();
  const bool is_complete = payload && decoder_.decode_block(*payload, header.time_ns, block.get_buffer());
  return add_times(header_.start_time_ns,
                   std::max<std::int64_t>(0, is_complete ? block.times_ns.back() : header.time_ns));
}

// Empty if the payload is incomplete or has a wrong checksum.
std::optional<std::span<const std::byte>> BlockFileTrace::peek_payload(const BlockHeader& header) {
  const auto payload = stream_.peek_available(sizeof(header) + header.payload_size).subspan(sizeof(header));
  const bool is_valid =
      payload.size() == header.payload_size && header.payload_checksum == compute_file_checksum(payload);
  return is_valid ? std::optional(payload) : std::nullopt;
}

bool BlockFileTrace::decode_next() {
  if (is_finished_) return false;
  if (const auto invalid_block = std::exchange(invalid_block_, std::nullopt)) return resume_after(*invalid_block);
  const std::optional<BlockHeader> header = peek_block_header();
  const auto payload = header ? peek_payload(*header) : std::nullopt;
  const std::size_t size = sizeof(BlockHeader) + (header ? header->payload_size : 0);
  if (!header || !payload) {
    if (is_growing_) {
      stream_.seek_to(stream_.get_offset());  // It discards the buffer, and the end of the file that it has seen.
      return false;
    }
    skip_invalid_block(size);
    return true;
  }
  const bool has_new_type = std::exchange(previous_type_, header->type) != header->type;
  needs_keyframe_ &= header->type == BlockType::kKeyframe;
  if (header->type == BlockType::kEntries || needs_keyframe_) {
    if (has_new_type) decoder_.clear_history();
    decode_entries(*header, *payload);
  }
  stream_.read_bytes(size);
  last_block_checksum_ = header->checksum;
  is_finished_ = header->type == BlockType::kEnd;
  if (is_finished_ && !unwritten_error_.empty()) stream_.get_file().throw_error(unwritten_error_);
  if (is_finished_ && validator_.is_inside_snapshot()) stream_.throw_error("the last snapshot has no end marker");
  if (is_finished_ && !stream_.skip_zeros_to_end()) {
    stream_.throw_error("data follows the end block; name several files as separate inputs instead of joining them");
  }
  return !is_finished_;
}

void BlockFileTrace::decode_entries(const BlockHeader& header, std::span<const std::byte> payload) {
  const TraceBuffer entries = add_entries(header.entry_count);
  if (!decoder_.decode_block(payload, header.time_ns, entries)) {
    stream_.throw_error(fmt::format("the block's payload does not encode entry_count={} entries", header.entry_count));
  }
  for (std::size_t index = 0; index < entries.size(); ++index) {
    if (!validator_.accept_entry(entries.times_ns[index], entries.updates[index])) {
      stream_.throw_error(fmt::format("entry {} of the block: {}", index, validator_.get_error()));
    }
    entries.times_ns[index] -= first_time_ns_;
  }
  // A keyframe opens with its freshness marker, and repeats an earlier state.
  if (header.type == BlockType::kKeyframe && entries.size() > 1 && entries.updates[0].kind == kStaleMarker)
    entries.updates[1].flags |= kUnconfirmedSnapshotFlag;
  has_entries_ = true;
}

// Advances to the next valid block header. A recording may end inside a block, and after a power loss any of its
// sectors can read as zeros: a whole one, or the part after the previous block.
void BlockFileTrace::skip_invalid_block(std::size_t block_size) {
  InvalidBlock block{stream_.get_offset(), stream_.peek_available(block_size).size() != block_size};
  while (!block.is_unwritten && stream_.get_offset() < block.offset + block_size) {
    const std::string_view sector = view_text(stream_.peek_available(kSectorSize - stream_.get_offset() % kSectorSize));
    block.is_unwritten = sector.find_first_not_of('\0') == std::string_view::npos;
    stream_.skip_bytes(std::min<std::uint64_t>(sector.size(), block.offset + block_size - stream_.get_offset()));
  }
  if (stream_.get_offset() == block.offset) stream_.skip_bytes(stream_.peek_available(block_size).size());
  block.is_last = block.is_unwritten && stream_.skip_zeros_to_end();
  static_cast<void>(find_block_header(kNoEndOffset));
  invalid_block_ = block;
}

// Continues an unfinished recording at the next keyframe. Returns false if there is none.
bool BlockFileTrace::resume_after(const InvalidBlock& block) {
  const InputFile& file = stream_.get_file();
  if (block.is_last && !is_recording_) file.throw_error(fmt::format("byte {}: the file is truncated", block.offset));
  unwritten_error_ = describe_damage(block.offset);
  if (!block.is_unwritten || !is_recording_ || (!block.is_last && has_end_block())) file.throw_error(unwritten_error_);
  std::optional<BlockHeader> header = find_block_header(kNoEndOffset);
  for (; header && header->keyframe_offset != stream_.get_offset(); header = find_block_header(kNoEndOffset)) {
    if (header->type == BlockType::kEnd) file.throw_error(unwritten_error_);
    stream_.skip_bytes(sizeof(BlockHeader));
  }
  is_finished_ = !header;
  std::string warning = fmt::format("{}: the recorder did not finish; the recording {} at byte {}", file.name,
                                    is_finished_ ? "ends" : "has a gap", block.offset);
  if (!block.is_last) warning += ", because the blocks after an unwritten sector cannot be decoded until a keyframe";
  report_warning_(warning);
  needs_keyframe_ = true;
  previous_type_ = {};
  const std::int64_t time_ns = std::max<std::int64_t>(0, validator_.get_time_ns() - first_time_ns_);
  const bool is_inside_snapshot = validator_.is_inside_snapshot();
  if (is_inside_snapshot) {  // Half a snapshot is no state that a reader had.
    last_block_checksum_ = 0;
    for (const Update& entry : {make_feed_gap(0), make_snapshot_end_marker({}, GapCause::kHostRecovery)}) {
      static_cast<void>(validator_.accept_entry(validator_.get_time_ns(), entry));
      append_entry(time_ns, entry);
    }
  }
  if (is_inside_snapshot || !is_finished_) append_entry(time_ns, make_freshness_marker(false));
  return !is_finished_;
}

// False if the file is not seekable.
bool BlockFileTrace::has_end_block() {
  if (!is_seekable()) return false;
  const std::uint64_t offset = stream_.get_offset();
  const BlockType last_type = find_last_block(kMaxScheduledTimeNs).value_or(BlockHeader{}).type;
  stream_.seek_to(offset);
  return last_type == BlockType::kEnd;
}

// The time is absolute, because a duration counts from the start of the first input.
std::string BlockFileTrace::describe_damage(std::uint64_t offset) const {
  const std::string remedy =
      has_entries_ ? fmt::format("`furlong convert --to {}` extracts the intact part before it",
                                 format_timestamp(add_times(header_.start_time_ns, validator_.get_time_ns())))
                   : "leave this file out, or extract what follows its next keyframe with `furlong convert --from`";
  return fmt::format("byte {}: damaged: wrong block checksum; {}", offset, remedy);
}

}  // namespace furlong
