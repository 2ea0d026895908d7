#pragma once

#include <vector>

#include "protocol/cluster_config.hpp"
#include "wire/wire.hpp"

namespace furlong {

// Builds the datagrams of one send call. A result is valid until the next begin_data or encode_ call.
class BatchEncoder {
 public:
  // Throws what the KeyStore throws.
  explicit BatchEncoder(const ClusterConfig& config);

  // send_time_ns is on the clock of the origin times.
  void begin_data(MessageType type, const Epoch& epoch, std::uint32_t publisher_address = 0,
                  std::uint64_t stream_flags = 0, std::int64_t send_time_ns = kNoTimeNs) noexcept;
  // Adds updates, which must have consecutive sequences, until the batch is full. Returns their number.
  [[nodiscard]] std::size_t add_updates(std::span<const RecordLine> updates) noexcept;
  // There must be room.
  void add_update(const Record& record) noexcept {
    const RecordLine line{record};
    static_cast<void>(add_updates({&line, 1}));
  }
  // Instead of any update.
  void add_heartbeat(std::uint64_t next_sequence, std::int64_t origin_time_ns) noexcept {
    begin_datagram(next_sequence, {origin_time_ns});
  }
  [[nodiscard]] bool is_empty() const noexcept { return size_ == 0 && !has_open_datagram_; }
  [[nodiscard]] bool is_full() const noexcept {
    return has_open_datagram_ && size_ + datagram_size_ == buffer_.size() && frame_encoder_.is_full();
  }
  [[nodiscard]] DatagramBatch finish_data() noexcept;

  // Settles as many of `ids` as fit, from the first on, with the entries whose sequence is at least base_sequence.
  [[nodiscard]] DatagramBatch encode_chunks(const StreamPosition& position, const EntrySpan& source, const Range& ids,
                                            std::uint64_t base_sequence = 0) noexcept;

  // A batch holds this many compact rows of any values, and half as many extended ones.
  [[nodiscard]] std::size_t get_max_update_count() const noexcept;

 private:
  void begin_datagram(std::uint64_t first_sequence, const FrameTimes& times) noexcept;
  void end_datagram(bool should_pad) noexcept;
  void append_bytes(std::span<const std::byte> bytes) noexcept;
  [[nodiscard]] DatagramBatch get_batch() const noexcept { return {std::span(buffer_).first(size_), datagram_size_}; }

  std::size_t datagram_size_;
  DataHeader data_header_;
  std::int64_t send_time_ns_ = kNoTimeNs;
  std::vector<std::byte> buffer_;
  std::size_t size_ = 0;  // Without an open data datagram.
  bool has_open_datagram_ = false;
  EnvelopeWriter envelope_writer_;
  FrameEncoder frame_encoder_;
};

}  // namespace furlong
