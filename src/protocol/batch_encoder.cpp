#include "protocol/batch_encoder.hpp"

#include <utility>

#include "core/stream_name.hpp"

namespace furlong {
namespace {

constexpr std::uint32_t kMaxRelativeId = (1U << 24U) - 2;  // Of a StateCodec.

std::size_t get_max_datagram_count(std::size_t datagram_size) noexcept {
  return std::min(kMaxDatagramsPerSend, kMaxBytesPerSend / datagram_size);
}

}  // namespace

BatchEncoder::BatchEncoder(const ClusterConfig& config)
    : updates_per_datagram_((config.get_max_datagram_size() - sizeof(DataHeader)) / kWireRecordSize),
      data_datagram_size_(sizeof(DataHeader) + updates_per_datagram_ * kWireRecordSize),
      chunk_datagram_size_(config.get_max_datagram_size()),
      max_data_batch_size_(get_max_datagram_count(data_datagram_size_) * data_datagram_size_),
      data_header_{{.stream_id = get_stream_id(config.stream)}},
      buffer_(kMaxBytesPerSend + kCodecSlackCount * kWireRecordSize),
      extensions_(data_datagram_size_) {}

std::size_t BatchEncoder::get_max_update_count() const noexcept {
  return get_max_datagram_count(data_datagram_size_) * updates_per_datagram_ - 1;
}

void BatchEncoder::begin_data(MessageType type, const Epoch& epoch, std::uint32_t publisher_address,
                              std::uint64_t stream_flags, std::int64_t send_time_ns) noexcept {
  send_time_ns_ = send_time_ns;
  data_header_.feed_flags = static_cast<std::uint16_t>(stream_flags & (kFeedFaultFlags | kStoppedFlag));
  data_header_.header.type = type;
  data_header_.header.epoch = epoch;
  data_header_.publisher_address = publisher_address;
  size_ = 0;
  datagram_end_ = 0;
  extensions_size_ = 0;
}

std::size_t BatchEncoder::add_updates(std::span<const RecordLine> updates) noexcept {
  std::size_t index = 0;
  while (index != updates.size() && !is_full()) {
    if (get_free_size() == 0) {
      end_datagram();
      const Record& first = updates[index];
      // A refresh carries the time of an old event, from which the next updates would be too far.
      if ((first.update.flags & kRefreshFlag) == 0) data_header_.base.source_time_ns = first.update.source_time_ns;
      begin_datagram(first.sequence, first.origin_time_ns);
    }
    // The last record of a batch is never used, so an extended one fits whenever the batch is not full.
    const std::size_t free_count = get_free_size() / kWireRecordSize;
    const std::size_t max_count =
        std::min(updates.size() - index, free_count - (datagram_end_ == max_data_batch_size_ ? 1 : 0));
    const EncodeSummary summary =
        encode_records(updates.subspan(index, max_count), data_header_.base,
                       {&buffer_[size_], extensions_.data(), extensions_size_ / kWireRecordSize, free_count});
    size_ += summary.update_count * kWireRecordSize;
    extensions_size_ += summary.extension_count * kWireRecordSize;
    index += summary.update_count;
    if (summary.update_count == 0) {
      // An extended record does not fit, and segmentation needs datagrams of one size.
      std::memset(&extensions_[extensions_size_], 0, kWireRecordSize);
      extensions_size_ += kWireRecordSize;
    }
  }
  return index;
}

DatagramBatch BatchEncoder::finish_data() noexcept {
  end_datagram();
  return finish(data_datagram_size_);
}

void BatchEncoder::end_datagram() noexcept {
  if (datagram_end_ == 0) return;
  const std::size_t offset = std::exchange(datagram_end_, 0) - data_datagram_size_;
  const auto update_count = static_cast<std::uint16_t>((size_ - offset - sizeof(DataHeader)) / kWireRecordSize);
  std::memcpy(buffer_.data() + offset + offsetof(DataHeader, update_count), &update_count, sizeof(update_count));
  append_bytes(std::span(extensions_).first(std::exchange(extensions_size_, 0)));
}

void BatchEncoder::begin_datagram(std::uint64_t first_sequence, std::int64_t origin_time_ns) noexcept {
  data_header_.first_sequence = first_sequence;
  data_header_.base.origin_time_ns = origin_time_ns;
  SenderDelay::from_ns(send_time_ns_ - origin_time_ns).write_to(data_header_.feed_flags);
  datagram_end_ = size_ + data_datagram_size_;
  append_bytes(std::as_bytes(std::span(&data_header_, 1)));
}

void BatchEncoder::append_bytes(std::span<const std::byte> bytes) noexcept {
  std::memcpy(buffer_.data() + size_, bytes.data(), bytes.size());
  size_ += bytes.size();
}

DatagramBatch BatchEncoder::encode_chunks(const StreamPosition& position, std::span<const InstrumentState> entries,
                                          const Range& ids, std::uint64_t base_sequence, std::uint64_t table_checksum,
                                          const detail::UserValueTable& user_values) noexcept {
  size_ = 0;
  ChunkHeader chunk{
      {.type = MessageType::kSnapshotChunk, .stream_id = data_header_.header.stream_id, .epoch = position.epoch},
      position};
  chunk.base_sequence = base_sequence;
  chunk.table_checksum = table_checksum;
  const auto end_id = static_cast<std::uint32_t>(ids.end);
  const std::size_t max_size = get_max_datagram_count(chunk_datagram_size_) * chunk_datagram_size_;
  for (auto instrument_id = static_cast<std::uint32_t>(ids.begin); instrument_id < end_id && size_ < max_size;) {
    const std::size_t chunk_offset = std::exchange(size_, size_ + sizeof(chunk));
    chunk.first_instrument_id = instrument_id;
    for (StateCodec codec; instrument_id < end_id; ++instrument_id) {
      if (instrument_id >= entries.size() || entries[instrument_id].sequence < base_sequence) continue;
      const std::uint16_t user_kinds = entries[instrument_id].user_kinds;
      std::array<std::byte, kMaxEncodedStateSize> entry_bytes{};
      const std::uint32_t relative_id = instrument_id - chunk.first_instrument_id;
      const std::size_t entry_size = codec.encode_state(relative_id, entries[instrument_id], entry_bytes);
      const std::size_t free_size = chunk_offset + chunk_datagram_size_ - size_;
      if (relative_id > kMaxRelativeId || free_size < entry_size + std::popcount(user_kinds) * sizeof(UserValue)) {
        std::fill_n(buffer_.data() + std::exchange(size_, size_ + free_size), free_size, std::byte{});
        break;
      }
      append_bytes(std::span(entry_bytes).first(entry_size));
      detail::visit_user_kinds(user_kinds, [&](std::uint32_t kind_index) {
        const UserValue value = user_values.get_value(instrument_id, kind_index);
        append_bytes(std::as_bytes(std::span(&value, 1)));
      });
    }
    chunk.end_instrument_id = instrument_id;
    std::memcpy(buffer_.data() + chunk_offset, &chunk, sizeof(chunk));
  }
  return finish(chunk_datagram_size_);
}

DatagramBatch BatchEncoder::finish(std::size_t datagram_size) noexcept {
  const std::span<std::byte> bytes = std::span(buffer_).first(size_);
  for (std::size_t offset = 0; offset < size_; offset += datagram_size) {
    write_checksum(bytes.subspan(offset, std::min(datagram_size, size_ - offset)));
  }
  return {bytes, datagram_size};
}

}  // namespace furlong
