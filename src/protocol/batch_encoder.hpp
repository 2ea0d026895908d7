#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "protocol/cluster_config.hpp"
#include "protocol/wire.hpp"

namespace furlong {

// Builds the datagrams of one send call. A result is valid until the next begin_data or encode_ call.
class BatchEncoder {
 public:
  explicit BatchEncoder(const ClusterConfig& config);

  void begin_data(MessageType type, const Epoch& epoch, std::uint32_t publisher_address = 0) noexcept;
  // Adds updates, which must have consecutive sequences, until the batch is full or read_record(record) returns false.
  // The offsets stay in registers: as members, each store to the buffer would force them to be loaded again.
  template <typename ReadRecord>
  void add_updates(ReadRecord&& read_record) noexcept {
    std::byte* const buffer = buffer_.data();
    const std::byte* const batch_end = buffer + max_data_batch_size_;
    const std::byte* datagram_end = buffer + datagram_end_;
    std::int64_t base_time_ns = data_header_.origin_time_ns;
    std::byte* target = buffer + size_;
    DeltaState delta = delta_;
    std::uint32_t count = update_count_;
    for (Record record; target != batch_end && read_record(record);) {
      if (target == datagram_end) [[unlikely]] {
        size_ = static_cast<std::size_t>(target - buffer);
        begin_datagram(record.sequence, base_time_ns = record.origin_time_ns);
        datagram_end = buffer + datagram_end_;
        target += sizeof(DataHeader);
        delta = {};
        count = 0;
      }
      target = encode_delta(record.update, record.origin_time_ns - base_time_ns, delta, target);
      std::memcpy(buffer + (datagram_end - buffer) - data_datagram_size_ + offsetof(DataHeader, update_count), &++count, sizeof(count));
      // Segmentation needs datagrams of one size, so the rest is padding.
      if (target + kMaxDeltaRecordSize > datagram_end) target = buffer + (datagram_end - buffer);
    }
    delta_ = delta;
    update_count_ = count;
    size_ = static_cast<std::size_t>(target - buffer);
  }
  // There must be room.
  void add_update(const Record& record) noexcept {
    add_updates([&, is_first = true](Record& target) mutable {
      target = record;
      return std::exchange(is_first, false);
    });
  }
  // Instead of any update.
  void add_heartbeat(std::uint64_t next_sequence, std::int64_t origin_time_ns) noexcept {
    begin_datagram(next_sequence, origin_time_ns);
  }
  [[nodiscard]] bool is_empty() const noexcept { return size_ == 0; }
  [[nodiscard]] bool is_full() const noexcept { return size_ == max_data_batch_size_; }
  [[nodiscard]] DatagramBatch finish_data() noexcept { return finish(data_datagram_size_); }

  // Settles as many of `ids` as fit, from the first on, with the entries whose sequence is at least base_sequence.
  [[nodiscard]] DatagramBatch encode_chunks(const StreamPosition& position, std::span<const InstrumentState> entries,
                                            const Range& ids, std::uint64_t base_sequence = 0,
                                            std::uint64_t table_checksum = 0) noexcept;

  [[nodiscard]] std::size_t get_max_update_count() const noexcept;

 private:
  void begin_datagram(std::uint64_t first_sequence, std::int64_t origin_time_ns) noexcept;
  void append_bytes(std::span<const std::byte> bytes) noexcept;
  [[nodiscard]] DatagramBatch finish(std::size_t datagram_size) noexcept;

  std::size_t updates_per_datagram_;
  std::size_t data_datagram_size_;
  std::size_t chunk_datagram_size_;
  std::size_t max_data_batch_size_;
  DeltaState delta_;
  std::uint32_t update_count_ = 0;
  DataHeader data_header_;
  std::vector<std::byte> buffer_;
  std::size_t size_ = 0;
  std::size_t datagram_end_ = 0;
};

}  // namespace furlong
