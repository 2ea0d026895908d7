#include "protocol/batch_encoder.hpp"

#include <utility>

namespace furlong {
namespace {

constexpr std::uint32_t kMaxRelativeId = (1U << 24U) - 2;  // Of a StateCodec.

}  // namespace

BatchEncoder::BatchEncoder(const ClusterConfig& config)
    : datagram_size_(config.get_max_datagram_size()),
      buffer_(get_max_datagram_count(datagram_size_) * datagram_size_),
      envelope_writer_({config.get_wire_name(), config.keys}) {}

std::size_t BatchEncoder::get_max_update_count() const noexcept {
  const std::size_t rows_size = datagram_size_ - sizeof(DataHeader) - sizeof(RowLayout);
  return get_max_datagram_count(datagram_size_) * (rows_size / (kMaxCompactRowSize + 1));
}

void BatchEncoder::begin_data(MessageType type, const Epoch& epoch, std::uint32_t publisher_address,
                              std::uint64_t stream_flags, std::int64_t send_time_ns) noexcept {
  send_time_ns_ = send_time_ns;
  data_header_.feed_flags = static_cast<std::uint16_t>(stream_flags & (kFeedFaultFlags | kStoppedFlag));
  data_header_.header.type = type;
  data_header_.header.epoch = epoch;
  data_header_.publisher_address = publisher_address;
  size_ = 0;
  has_open_datagram_ = false;
}

std::size_t BatchEncoder::add_updates(std::span<const RecordLine> updates) noexcept {
  std::size_t count = has_open_datagram_ ? frame_encoder_.add_updates(updates) : 0;
  while (count != updates.size() && !is_full()) {
    end_datagram(true);  // Segmentation needs datagrams of one size.
    const Record& first = updates[count];
    begin_datagram(first.sequence, {first.origin_time_ns, first.update.source_time_ns});
    count += frame_encoder_.add_updates(updates.subspan(count));
  }
  return count;
}

DatagramBatch BatchEncoder::finish_data() noexcept {
  end_datagram(false);
  return get_batch();
}

void BatchEncoder::begin_datagram(std::uint64_t first_sequence, const FrameTimes& times) noexcept {
  data_header_.first_sequence = first_sequence;
  data_header_.base = times;
  SenderDelay::from_ns(send_time_ns_ - times.origin_time_ns).write_to(data_header_.feed_flags);
  frame_encoder_.begin_frame(std::span(buffer_).subspan(size_, datagram_size_).subspan(sizeof(DataHeader)), times);
  has_open_datagram_ = true;
}

void BatchEncoder::end_datagram(bool should_pad) noexcept {
  if (!std::exchange(has_open_datagram_, false)) return;
  const auto datagram = std::span(buffer_).subspan(size_, sizeof(DataHeader) + frame_encoder_.finish_frame(should_pad));
  write_unaligned(datagram, 0, data_header_);
  write_unaligned(datagram, offsetof(DataHeader, update_count),
                  static_cast<std::uint16_t>(frame_encoder_.get_update_count()));
  envelope_writer_.seal_datagram(datagram, sizeof(DataHeader));
  size_ += datagram.size();
}

void BatchEncoder::append_bytes(std::span<const std::byte> bytes) noexcept {
  std::ranges::copy(bytes, buffer_.data() + size_);
  size_ += bytes.size();
}

DatagramBatch BatchEncoder::encode_chunks(const StreamPosition& position, const EntrySpan& source, const Range& ids,
                                          std::uint64_t base_sequence) noexcept {
  const detail::UserValueTable no_values;
  const detail::UserValueTable& user_values = source.user_values != nullptr ? *source.user_values : no_values;
  const std::span<const InstrumentState> entries = source.entries;
  size_ = 0;
  has_open_datagram_ = false;
  ChunkHeader chunk{{.type = MessageType::kSnapshotChunk, .epoch = position.epoch}, position};
  chunk.base_sequence = base_sequence;
  const auto end_id = static_cast<std::uint32_t>(ids.end);
  for (auto instrument_id = static_cast<std::uint32_t>(ids.begin); instrument_id < end_id && size_ < buffer_.size();) {
    const std::size_t chunk_offset = std::exchange(size_, size_ + kFixedSize<ChunkHeader>);
    chunk.first_instrument_id = instrument_id;
    for (StateCodec codec; instrument_id < end_id; ++instrument_id) {
      const std::size_t row = instrument_id - source.first_index;
      if (row >= entries.size() || entries[row].sequence < base_sequence) continue;
      const std::uint16_t user_kinds = entries[row].user_kinds;
      std::array<std::byte, kMaxEncodedStateSize> entry_bytes{};
      const std::uint32_t relative_id = instrument_id - chunk.first_instrument_id;
      const std::size_t entry_size = codec.encode_state(relative_id, entries[row], entry_bytes);
      const std::size_t free_size = chunk_offset + datagram_size_ - size_;
      if (relative_id > kMaxRelativeId || free_size < entry_size + get_values_size(entries[row])) {
        std::fill_n(buffer_.data() + std::exchange(size_, size_ + free_size), free_size, std::byte{});
        break;
      }
      append_bytes(std::span(entry_bytes).first(entry_size));
      detail::visit_user_kinds(user_kinds, [&](std::uint32_t kind_index) {
        const UserValue value = user_values.get_value(row, kind_index);
        append_bytes(std::as_bytes(std::span(&value, 1)));
      });
      append_bytes(std::as_bytes(user_values.get_books().get_row(row, entries[row].book_depth)));
    }
    chunk.end_instrument_id = instrument_id;
    if (base_sequence != 0) {
      const std::size_t first_row = chunk.first_instrument_id - source.first_index;
      const std::size_t end_row = std::min<std::size_t>(instrument_id - source.first_index, entries.size());
      chunk.checksum = compute_entries_checksum(entries.first(end_row).subspan(first_row), user_values, first_row);
    }
    const std::span<std::byte> datagram = std::span(buffer_).first(size_).subspan(chunk_offset);
    write_unaligned(datagram, 0, encode_fixed_part(chunk));
    envelope_writer_.seal_datagram(datagram, kFixedSize<ChunkHeader>);
  }
  return get_batch();
}

}  // namespace furlong
