#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <span>

#include "os/huge_page_allocator.hpp"
#include "transport/transport.hpp"

namespace furlong {

// Passes copies of a socket's datagrams from the thread that receives them to another, which reads it like the socket.
// One producer and one consumer at a time. Neither waits.
class DatagramQueue {
 public:
  static constexpr std::size_t kMaxBatchCount = 16;  // Of one ReceiveResult, each of at most 64 KiB.

  DatagramQueue() : buffer_(kCapacity) {}

  // For the producer, which leaves datagrams in the socket unless this holds.
  [[nodiscard]] bool has_space() noexcept;
  // Needs has_space(). They arrived after arrival_bound_ns.
  void push_batches(std::span<const ReceivedBatch> batches, std::int64_t arrival_bound_ns = 0) noexcept;
  // Lets the producer work on the datagrams too: calls handle(bytes, source, arrival_bound_ns) for the next few, in
  // order. After false it stops, and repeats that datagram in each call until the consumer has finished it.
  template <typename Handle>
  void visit_pushed_datagrams(Handle handle) noexcept {
    if (visit_offset_ < known_begin_) skip_finished_entries();
    const std::uint64_t end = std::min(end_.load(std::memory_order_relaxed), visit_offset_ + kTargetReceiveSize);
    while (visit_offset_ < end) {
      const Entry entry = read_entry(visit_offset_);
      const auto& [batch, source] = entry.received;
      const std::span<const std::byte> rest = batch.bytes.subspan(visited_size_);
      if (!handle(rest.first(std::min(rest.size(), batch.datagram_size)), source, entry.arrival_bound_ns)) {
        if (!skip_finished_entries()) return;
      } else if (visited_size_ += batch.datagram_size; visited_size_ >= batch.bytes.size()) {
        visit_offset_ = skip_entry(visit_offset_, batch.bytes.size());
        visited_size_ = 0;
      }
    }
  }

  // For the consumer. is_drained concerns the queue.
  [[nodiscard]] ReceiveResult receive() noexcept;
  [[nodiscard]] std::uint64_t get_unread_size() const noexcept {
    return end_.load(std::memory_order_relaxed) - read_offset_;
  }
  [[nodiscard]] bool is_half_empty() const noexcept { return get_unread_size() < kCapacity / 2; }

 private:
  // More than the datagrams of the updates by which a helper can lead the owner.
  static constexpr std::uint64_t kCapacity = 8U << 20U;
  static constexpr std::uint64_t kTargetReceiveSize = 1U << 16U;  // As for a socket, so that its turn is no longer.

  struct Entry {
    ReceivedBatch received;
    std::int64_t arrival_bound_ns = 0;
  };
  struct EntryHeader {
    std::int64_t arrival_bound_ns;
    Endpoint source;
    std::uint32_t size;
    std::uint32_t datagram_size;
  };
  // Entries start on a cache line, so the producer never writes one that the consumer is reading.
  [[nodiscard]] static constexpr std::uint64_t get_entry_size(std::uint64_t size) noexcept {
    return (sizeof(EntryHeader) + size + 63) / 64 * 64;
  }
  // No entry starts so near the end of the buffer that it could wrap.
  [[nodiscard]] static std::uint64_t skip_entry(std::uint64_t offset, std::uint64_t size) noexcept;
  [[nodiscard]] Entry read_entry(std::uint64_t offset) const noexcept;
  // Returns whether the consumer has finished the entry that the producer was visiting.
  bool skip_finished_entries() noexcept;

  HugePageVector<std::byte> buffer_;

  // Offsets count bytes since the start, and never wrap.
  alignas(128) std::atomic<std::uint64_t> end_ = 0;
  alignas(128) std::atomic<std::uint64_t> begin_ = 0;
  alignas(128) std::uint64_t known_begin_ = 0;  // The producer's copy.
  std::uint64_t visit_offset_ = 0;
  std::uint64_t visited_size_ = 0;              // Of that entry.
  alignas(128) std::uint64_t read_offset_ = 0;  // After the last result, which is valid until the next receive call.
  std::array<ReceivedBatch, kMaxBatchCount> batches_;
};

}  // namespace furlong
