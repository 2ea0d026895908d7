#pragma once

#include <array>
#include <atomic>
#include <mutex>
#include <vector>

#include "transport/transport.hpp"

namespace furlong {

// One stream's receive queue for a socket that all streams share. Like a socket, it drops what exceeds its capacity,
// so a stream that falls behind loses only its own datagrams. Its memory grows to its longest backlog.
class StreamInbox {
 public:
  explicit StreamInbox(std::size_t capacity_bytes) noexcept : capacity_bytes_(capacity_bytes) {}

  // Any thread may call it. It copies the datagrams.
  void push_batch(const ReceivedBatch& received) noexcept;

  // One thread calls these.
  [[nodiscard]] ReceiveResult receive() noexcept;
  [[nodiscard]] bool is_empty() const noexcept { return queued_size_ == 0; }
  [[nodiscard]] bool has_spare_capacity() const noexcept { return queued_size_ < capacity_bytes_ / 2; }

 private:
  static constexpr std::size_t kMaxBatchesPerReceive = 16;

  std::size_t capacity_bytes_;
  std::atomic<std::size_t> queued_size_{0};  // Of both buffers, which hold batches with a header before each.
  std::mutex mutex_;                         // Guards write_buffer_.
  std::vector<std::byte> write_buffer_;
  std::vector<std::byte> read_buffer_;
  std::size_t read_offset_ = 0;
  std::array<ReceivedBatch, kMaxBatchesPerReceive> batches_;
};

}  // namespace furlong
