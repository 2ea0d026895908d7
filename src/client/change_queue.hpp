#pragma once

#include <cstdint>
#include <span>

#include "furlong/detail/poll_batch.hpp"
#include "os/huge_page_allocator.hpp"

namespace furlong {

// The instruments whose changes a conflating subscriber has not delivered. Each is queued once, in the order of its
// first undelivered update, so a busy instrument cannot delay another by more than one callback.
class ChangeQueue {
 public:
  // Handles must be below instrument_count. It allocates only if that exceeds every earlier value.
  void reserve(std::size_t instrument_count) {
    if (instrument_count > entries_.size()) entries_.resize(instrument_count);
  }

  void add_updates(std::span<const detail::PendingUpdate> updates) noexcept;
  // A snapshot replaced the state of these instruments.
  void add_snapshot(std::span<const InstrumentHandle> instruments) noexcept;
  // A snapshot replaced the state of every instrument that is queued.
  void merge_queued_into_snapshot() noexcept;
  void add_request(std::uint32_t handle) noexcept;
  void remove(std::uint32_t handle) noexcept;

  [[nodiscard]] std::size_t get_size() const noexcept { return size_; }
  // Removes the first change, which must exist, and describes it in batch.change and batch.changed_state.
  void pop(detail::PollBatch& batch) noexcept;

 private:
  static constexpr std::uint32_t kUnlinked = 0xFFFF'FFFF;
  static constexpr std::uint32_t kListEnd = kUnlinked - 1;
  static constexpr std::uint64_t kSnapshotKinds = ~std::uint64_t{0};
  static constexpr std::uint64_t kRequestKinds = ~std::uint64_t{1};  // No update has kind 0.

  // A removed instrument stays linked, with kind_bits == 0.
  struct Entry {
    std::uint64_t kind_bits = 0;
    std::uint64_t first_sequence = 0;
    std::uint32_t update_count = 0;
    std::uint32_t next_handle = kUnlinked;
  };

  Entry& enqueue(std::uint32_t handle) noexcept;

  HugePageVector<Entry> entries_;  // By handle.
  std::uint32_t first_handle_ = kListEnd;
  std::uint32_t last_handle_ = kListEnd;
  std::size_t size_ = 0;
};

}  // namespace furlong
