#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <type_traits>

#include "core/unaligned.hpp"
#include "segment/shared_access.hpp"

// The one seqlock behind slots, table entries and checkpoints. A version never repeats for the same location, so a
// reader that loads the same version before and after the payload has an untorn copy.
namespace furlong {

inline constexpr std::uint64_t kWriteInProgress = ~std::uint64_t{0};
// About 20 us. A write takes nanoseconds, so a writer that stays longer is descheduled or dead.
inline constexpr int kMaxReadAttempts = 512;

// A word of an object of any type, in private memory. A may_alias typedef is no substitute, because GCC drops that
// attribute in `auto` and in template arguments (journal/strict-aliasing.md).
[[nodiscard]] inline std::uint64_t read_word(const void* object, std::size_t index) noexcept {
  return read_unaligned<std::uint64_t>({static_cast<const std::byte*>(object) + 8 * index, 8});
}
inline void write_word(void* object, std::size_t index, std::uint64_t word) noexcept {
  std::memcpy(static_cast<std::byte*>(object) + 8 * index, &word, 8);
}

template <typename Value>
inline constexpr bool kIsWordSized = std::is_trivially_copyable_v<Value> && sizeof(Value) % 8 == 0;

// Stores a payload, or a part of one, as relaxed atomics.
struct SharedStore {
  template <typename Value>
  void operator()(Value& target, const Value& value) const noexcept {
    if constexpr (sizeof(Value) == 2) {
      (*this)(reinterpret_cast<std::uint8_t*>(&target)[0], static_cast<std::uint8_t>(value));
      (*this)(reinterpret_cast<std::uint8_t*>(&target)[1], static_cast<std::uint8_t>(value >> 8U));
    } else if constexpr (sizeof(Value) == 1) {
      store_shared(reinterpret_cast<std::uint8_t&>(target), static_cast<std::uint8_t>(value),
                   std::memory_order_relaxed);
    } else {
      static_assert(kIsWordSized<Value>);
#pragma GCC unroll 16
      for (std::size_t index = 0; index < sizeof(Value) / 8; ++index) {
        store_shared(reinterpret_cast<std::uint64_t*>(&target)[index], read_word(&value, index),
                     std::memory_order_relaxed);
      }
    }
  }
};

// Loads a payload, or a part of one, as relaxed atomics.
template <typename Value>
inline void load_payload(const Value& source, Value& copy) noexcept {
  static_assert(kIsWordSized<Value>);
#pragma GCC unroll 16
  for (std::size_t index = 0; index < sizeof(Value) / 8; ++index) {
    write_word(&copy, index,
               load_shared(reinterpret_cast<const std::uint64_t*>(&source)[index], std::memory_order_relaxed));
  }
}

inline void begin_write(std::uint64_t& version, std::uint64_t marker = kWriteInProgress) noexcept {
  store_shared(version, marker, std::memory_order_relaxed);
  // Pairs with the fence in validate_read: a reader that saw a new payload word then sees the marker or a later value.
  fence_shared(std::memory_order_release);
}

inline void end_write(std::uint64_t& version, std::uint64_t value) noexcept {
  // Pairs with the load in begin_read: a reader that sees `value` sees the whole payload.
  store_shared(version, value, std::memory_order_release);
}

[[nodiscard]] inline std::uint64_t begin_read(const std::uint64_t& version) noexcept {
  return load_shared(version, std::memory_order_acquire);  // Pairs with the store in end_write.
}

[[nodiscard]] inline bool validate_read(const std::uint64_t& version, std::uint64_t expected) noexcept {
  fence_shared(std::memory_order_acquire);  // Pairs with the fence in begin_write.
  return load_shared(version, std::memory_order_relaxed) == expected;
}

}  // namespace furlong
