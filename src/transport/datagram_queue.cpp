#include "transport/datagram_queue.hpp"

#include <algorithm>

#include "core/unaligned.hpp"

namespace furlong {
namespace {

constexpr std::uint64_t kMaxEntrySize = (1U << 16U) + 64;

}  // namespace

std::uint64_t DatagramQueue::skip_entry(std::uint64_t offset, std::uint64_t size) noexcept {
  offset += get_entry_size(size);
  const std::uint64_t remaining_size = kCapacity - offset % kCapacity;
  return remaining_size < kMaxEntrySize ? offset + remaining_size : offset;
}

DatagramQueue::Entry DatagramQueue::read_entry(std::uint64_t offset) const noexcept {
  const std::span<const std::byte> bytes = std::span(buffer_).subspan(offset % kCapacity);
  const auto header = read_unaligned<EntryHeader>(bytes);
  return {{{bytes.subspan(sizeof(header), header.size), header.datagram_size}, header.source}, header.arrival_bound_ns};
}

bool DatagramQueue::skip_finished_entries() noexcept {
  known_begin_ = begin_.load(std::memory_order_acquire);  // Pairs with the store in receive.
  if (known_begin_ <= visit_offset_) return false;
  visit_offset_ = known_begin_;
  visited_size_ = 0;
  return true;
}

bool DatagramQueue::has_space() noexcept {
  const std::uint64_t max_end = end_.load(std::memory_order_relaxed) + (kMaxBatchCount + 1) * kMaxEntrySize;
  if (max_end - known_begin_ > kCapacity) known_begin_ = begin_.load(std::memory_order_acquire);  // Pairs with receive.
  return max_end - known_begin_ <= kCapacity;
}

void DatagramQueue::push_batches(std::span<const ReceivedBatch> batches, std::int64_t arrival_bound_ns) noexcept {
  std::uint64_t end = end_.load(std::memory_order_relaxed);
  for (const auto& [batch, source] : batches) {
    const std::span<std::byte> entry = std::span(buffer_).subspan(end % kCapacity);
    write_unaligned(entry, 0,
                    EntryHeader{arrival_bound_ns, source, static_cast<std::uint32_t>(batch.bytes.size()),
                                static_cast<std::uint32_t>(batch.datagram_size)});
    std::ranges::copy(batch.bytes, entry.subspan(sizeof(EntryHeader)).begin());
    end = skip_entry(end, batch.bytes.size());
  }
  end_.store(end, std::memory_order_release);  // Pairs with the load in receive.
}

ReceiveResult DatagramQueue::receive() noexcept {
  begin_.store(read_offset_, std::memory_order_release);  // Pairs with the load in has_space.
  const std::uint64_t end = end_.load(std::memory_order_acquire);
  const std::uint64_t target_end = std::min(end, read_offset_ + kTargetReceiveSize);
  std::size_t batch_count = 0;
  while (read_offset_ < target_end && batch_count != batches_.size()) {
    const ReceivedBatch& received = batches_[batch_count++] = read_entry(read_offset_).received;
    read_offset_ = skip_entry(read_offset_, received.batch.bytes.size());
  }
  return {std::span(batches_).first(batch_count), read_offset_ == end};
}

}  // namespace furlong
