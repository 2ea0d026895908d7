#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "furlong/detail/poll_batch.hpp"
#include "os/huge_page_allocator.hpp"

namespace furlong {

// The instruments whose changes a conflating subscriber has not delivered. Each is queued once, in the order of its
// first undelivered update, so a busy instrument cannot delay another by more than one callback.
//
// A round lasts while the subscriber's deadline and its open event are unchanged. Repeating a change within its round
// would give the program nothing new, and could repeat forever, so a repetition is deferred to a later round.
class ChangeQueue {
 public:
  // Handles must be below instrument_count. It allocates only if that exceeds every earlier value.
  void reserve(std::size_t instrument_count) {
    if (instrument_count > entries_.size()) grow(instrument_count);
  }

  void add_updates(std::span<const detail::PendingUpdate> updates) noexcept;
  // A snapshot replaced the state of these instruments.
  void add_snapshot(std::span<const InstrumentHandle> instruments) noexcept;
  // A snapshot replaced the state of every instrument that is queued.
  void merge_queued_into_snapshot() noexcept;
  void add_request(std::uint32_t handle) noexcept;
  // Requests `handle` in the next round that is live and in which its last event has ended, unless it is reported
  // before that.
  void defer_request(std::uint32_t handle) noexcept;
  void remove(std::uint32_t handle) noexcept;

  // Precedes the changes of each poll.
  void begin_delivery(const detail::PollBatch& batch) noexcept;
  [[nodiscard]] bool is_reported_in_round(std::uint32_t handle) const noexcept {
    return entries_[handle].reported_round == round_;
  }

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
    void reset_change(std::uint64_t new_kind_bits) noexcept {
      kind_bits = new_kind_bits;
      first_sequence = update_count = 0;
    }

    std::uint64_t kind_bits = 0;
    std::uint64_t first_sequence = 0;
    std::uint32_t update_count = 0;
    std::uint32_t next_handle = kUnlinked;
    std::uint32_t reported_round = 0;  // After round_ wraps, a match only defers a request by one round.
    bool is_deferred = false;
    bool is_in_deferred_handles = false;
    bool was_invalid = false;  // At its last change, which the program could therefore not use.
  };

  void grow(std::size_t instrument_count);
  Entry& enqueue(std::uint32_t handle) noexcept;

  HugePageVector<Entry> entries_;  // By handle.
  std::uint32_t first_handle_ = kListEnd;
  std::uint32_t last_handle_ = kListEnd;
  std::size_t size_ = 0;
  std::vector<std::uint32_t> deferred_handles_;
  std::int64_t round_fresh_until_ns_ = kNeverFreshNs;
  std::uint64_t round_open_event_sequence_ = detail::PollBatch::kNoOpenEvent;
  std::uint32_t round_ = 1;
  std::uint32_t deferral_round_ = 0;  // The last round in which a request was deferred.
};

}  // namespace furlong
