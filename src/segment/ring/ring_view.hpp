#pragma once

#include <array>
#include <bit>
#include <cstdint>

#include "segment/ring/slot.hpp"

namespace furlong {

// An id index entry is 32 bits, two to a word: (lap << 24) | key, passed through toggle_index_parity. The key is
// instrument_id + 1 for a record that only that instrument's subscribers need, and otherwise kBroadcastKey.
inline constexpr unsigned kIndexKeyBits = 24;
inline constexpr std::uint32_t kBroadcastKey = 0;
inline constexpr std::uint64_t kKeysPerIndexLine = 16;
// What a reader scans at a time: one key for each bit of a word.
inline constexpr std::uint64_t kKeysPerIndexBlock = 64;
using IndexBlock = std::array<std::uint32_t, kKeysPerIndexBlock>;

// XORs the key's three bytes into the lap byte of each entry, so that a damaged one seems to be of another lap. It is
// its own inverse.
template <std::size_t Width>
[[gnu::always_inline]] inline void toggle_index_parity(typename VectorTypes<Width>::Aligned& words) noexcept {
  auto entries = reinterpret_cast<typename VectorTypes<Width>::HalfWords>(words);
  entries ^= (entries >> 16U ^ entries >> 8U ^ entries) << kIndexKeyBits;
  words = reinterpret_cast<typename VectorTypes<Width>::Aligned>(entries);
}

// The memory of a ring. All of it is zero before the first record.
struct RingMemory {
  Slot* slots = nullptr;
  std::uint64_t* index = nullptr;  // Half a word for each slot.
  std::uint64_t* cursor = nullptr;
  std::uint64_t slot_count = 0;  // A power of two, and at least kKeysPerIndexLine.
};

// The slots from one position to the end of its lap, with what a loop over them needs in registers.
class LapView {
 public:
  LapView(const Slot* first_slot, std::uint64_t first_position, std::uint64_t slot_count, Slot::Lap lap) noexcept
      : first_slot_(first_slot), first_position_(first_position), slot_count_(slot_count), lap_(lap) {}

  [[nodiscard]] std::uint64_t get_slot_count() const noexcept { return slot_count_; }
  template <std::size_t Width = kPortableWidth, typename Target>
  [[nodiscard]] SlotStatus poll_record(std::uint64_t index, Target& record) const noexcept {
    return first_slot_[index].read<Width>(first_position_ + index, lap_, record);
  }
  // Copies up to `count` records from `index` on, which stay within the lap, to an array of 64-byte structs that each
  // start like a Record. Returns the number of leading valid ones; poll_record tells why the next is not. All other
  // bytes of the `count` targets are garbage. It prefetches the slot prefetch_distance after each one.
  template <typename Target>
  [[nodiscard]] std::uint64_t read_records(std::uint64_t index, std::uint64_t count, Target* targets,
                                           std::uint64_t prefetch_distance = 0) const noexcept {
    static_assert(sizeof(Target) == sizeof(RecordLine) && alignof(Target) == alignof(RecordLine));
    return LapView(first_slot_ + index, first_position_ + index, slot_count_ - index, lap_)
        .copy_records(count, reinterpret_cast<RecordLine*>(targets), prefetch_distance);
  }
  [[nodiscard]] Slot::Header peek_header(std::uint64_t index) const noexcept {
    return first_slot_[index].peek_header();
  }
  // For these two, `index` may be past the end of the lap.
  [[nodiscard]] std::uintptr_t get_address(std::uint64_t index) const noexcept {
    return reinterpret_cast<std::uintptr_t>(first_slot_) + index * sizeof(Slot);
  }
  void prefetch_record(std::uint64_t index) const noexcept {
    __builtin_prefetch(reinterpret_cast<const void*>(get_address(index)));
  }

 private:
  [[nodiscard]] std::uint64_t copy_records(std::uint64_t count, RecordLine* records,
                                           std::uint64_t prefetch_distance) const noexcept;
  // These two start at `index`, and return the index at which they stopped.
  [[nodiscard]] std::uint64_t copy_singly(std::uint64_t index, std::uint64_t end_index, RecordLine* records,
                                          std::uint64_t prefetch_distance) const noexcept;
#if defined(FURLONG_HAS_LINE_GROUPS)
  [[nodiscard, FURLONG_AVX512]] std::uint64_t copy_groups(std::uint64_t index, std::uint64_t end_index,
                                                          RecordLine* records,
                                                          std::uint64_t prefetch_distance) const noexcept;
#endif

  const Slot* first_slot_;
  std::uint64_t first_position_;
  std::uint64_t slot_count_;
  Slot::Lap lap_;
};

// Read-only access to a ring, under the contract of RingWriter. No function waits without bound.
class RingView {
 public:
  RingView() = default;
  explicit RingView(const RingMemory& memory) noexcept
      : ring_(memory), lap_shift_(std::countr_zero(memory.slot_count)) {}

  // Orders nothing: each slot validates itself. A load costs the writer a cache miss, so nobody should spin on it.
  [[nodiscard]] std::uint64_t load_cursor() const noexcept {
    return load_shared(*ring_.cursor, std::memory_order_relaxed);
  }

  // For a reader that follows the ring without the cursor, which would cost it a second cache miss and stall the
  // writer.
  template <typename Target>
  [[nodiscard]] SlotStatus poll_record(std::uint64_t position, Target& record) const noexcept {
    return ring_.slots[get_offset(position)].read(position, get_slot_lap(position), record);
  }
  [[nodiscard]] LapView get_lap(std::uint64_t position) const noexcept {
    const std::uint64_t offset = get_offset(position);
    return {&ring_.slots[offset], position, ring_.slot_count - offset, get_slot_lap(position)};
  }
  // Whether the writer has reached `position`.
  [[nodiscard]] bool is_reached(std::uint64_t position) const noexcept {
    return ring_.slots[get_offset(position)].is_reached(get_slot_lap(position));
  }

  // True if the slot is incomplete although earlier_cursor, which the caller loaded a while ago, is past it. It is then
  // damaged, and the caller must skip it.
  [[nodiscard]] bool is_slot_blocked(std::uint64_t position, std::uint64_t earlier_cursor) const noexcept {
    Record record;
    return position < earlier_cursor && poll_record(position, record) == SlotStatus::kPending;
  }

  // `position` must be below a cursor that the caller loaded. False if the slot was overwritten.
  [[nodiscard]] bool read_record(std::uint64_t position, Record& record) const noexcept {
    return poll_record(position, record) == SlotStatus::kValid || wait_for_record(position, record);
  }
  void prefetch_record(std::uint64_t position) const noexcept {
    __builtin_prefetch(&ring_.slots[get_offset(position)]);
  }

  // The keys of the block that starts at `position`, for a ring of at least one block. A damaged key, or one of another
  // lap, is at least 2^24. A cache line of keys appears once its last slot is written. The lap number repeats after 256
  // laps, so a run of keys counts only once its last slot, or a later one, has been read successfully.
  template <std::size_t Width = kPortableWidth>
  [[nodiscard]] IndexBlock load_index_block(std::uint64_t position) const noexcept {
    const std::uint64_t* const words = get_index_words(position);
    const std::uint64_t laps = get_index_laps(position);
    IndexBlock keys;
#pragma GCC unroll 16
    for (std::size_t index = 0; index < kKeysPerIndexBlock / 2; index += Width) {
      typename VectorTypes<Width>::Aligned entries;
      load_shared_vector(words + index, entries);
      toggle_index_parity<Width>(entries);
      *reinterpret_cast<typename VectorTypes<Width>::Unaligned*>(&keys[2 * index]) = entries ^ laps;
    }
    return keys;
  }
  void prefetch_index_block(std::uint64_t position) const noexcept {
    const std::uint64_t* const words = get_index_words(position);
    for (std::size_t index = 0; index < kKeysPerIndexBlock; index += kKeysPerIndexLine) {
      __builtin_prefetch(words + index / 2);
    }
  }

 protected:
  [[nodiscard]] std::uint64_t get_offset(std::uint64_t position) const noexcept {
    return position & (ring_.slot_count - 1);
  }
  [[nodiscard]] std::uint64_t* get_index_words(std::uint64_t position) const noexcept {
    return &ring_.index[get_offset(position) / 2];
  }
  // The lap bits of both entries of a word. The first lap has number 1, so zeroed memory holds no key.
  [[nodiscard]] std::uint64_t get_index_laps(std::uint64_t position) const noexcept {
    return (((position >> lap_shift_) + 1) & 0xFFU) * 0x1'0000'0001 << kIndexKeyBits;
  }
  [[nodiscard]] Slot::Lap get_slot_lap(std::uint64_t position) const noexcept {
    return Slot::Lap(position >> lap_shift_);
  }

  RingMemory ring_;

 private:
  // The cursor can overtake the non-temporal stores of its slots, by about a microsecond.
  [[nodiscard]] bool wait_for_record(std::uint64_t position, Record& record) const noexcept;

  unsigned lap_shift_ = 0;
};

}  // namespace furlong
