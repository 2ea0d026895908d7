#include "protocol/streams/stream_inbox.hpp"

#include "core/unaligned.hpp"

namespace furlong {
namespace {

struct BatchHeader {
  std::uint32_t size;
  std::uint32_t datagram_size;
  std::uint32_t source_address;
  std::uint32_t source_port;
};

}  // namespace

void StreamInbox::push_batch(const ReceivedBatch& received) noexcept {
  const auto& [bytes, datagram_size] = received.batch;
  if (queued_size_ >= capacity_bytes_) return;
  const BatchHeader header{static_cast<std::uint32_t>(bytes.size()), static_cast<std::uint32_t>(datagram_size),
                           received.source.address, received.source.port};
  const std::scoped_lock lock(mutex_);
  const std::size_t offset = write_buffer_.size();
  write_buffer_.resize(offset + sizeof header);
  write_unaligned(write_buffer_, offset, header);
  write_buffer_.insert(write_buffer_.end(), bytes.begin(), bytes.end());
  queued_size_ += sizeof header + bytes.size();
}

ReceiveResult StreamInbox::receive() noexcept {
  if (is_empty()) return {};
  if (read_offset_ == read_buffer_.size()) {
    read_buffer_.clear();
    read_offset_ = 0;
    const std::scoped_lock lock(mutex_);
    read_buffer_.swap(write_buffer_);
  }
  const std::size_t first_offset = read_offset_;
  std::size_t batch_count = 0;
  while (read_offset_ < read_buffer_.size() && batch_count < batches_.size() &&
         read_offset_ - first_offset < kMaxBytesPerSend) {
    const auto header = read_unaligned<BatchHeader>(read_buffer_, read_offset_);
    batches_[batch_count++] = {
        {std::span(read_buffer_).subspan(read_offset_ + sizeof header, header.size), header.datagram_size},
        {header.source_address, static_cast<std::uint16_t>(header.source_port)}};
    read_offset_ += sizeof header + header.size;
  }
  return {std::span(batches_).first(batch_count), (queued_size_ -= read_offset_ - first_offset) == 0};
}

}  // namespace furlong
