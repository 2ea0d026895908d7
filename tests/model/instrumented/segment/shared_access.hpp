#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>

#include "segment/line_group.hpp"

// Replaces src/segment/shared_access.hpp, by include path, so that a test controls every shared access of the real
// writer and the real subscriber.
namespace furlong::test_support {

struct Access {
  std::memory_order order;
  bool is_streamed;
  const char* file;
  int line;
};

// Receives the accesses made during its lifetime, except while a newer interceptor exists. Single-threaded.
class AccessInterceptor {
 public:
  AccessInterceptor() noexcept : outer_(current) { current = this; }
  AccessInterceptor(const AccessInterceptor&) = delete;
  AccessInterceptor& operator=(const AccessInterceptor&) = delete;
  virtual ~AccessInterceptor() { current = outer_; }

  // `value` is the content of memory.
  virtual std::uint64_t on_load(const void* /*address*/, std::size_t /*size*/, std::uint64_t value, const Access&) {
    return value;
  }
  // Memory changes after the call.
  virtual void on_store(void* /*address*/, std::size_t /*size*/, std::uint64_t /*value*/, const Access&) {}
  virtual void on_fence(const Access&) {}

  static inline AccessInterceptor* current = nullptr;

 private:
  AccessInterceptor* outer_;
};

template <typename Word>
void intercept_store(Word& word, Word value, const Access& access) {
  if (AccessInterceptor::current != nullptr) AccessInterceptor::current->on_store(&word, sizeof(Word), value, access);
  __atomic_store_n(&word, value, __ATOMIC_RELAXED);
}

inline void intercept_fence(const Access& access) {
  if (AccessInterceptor::current != nullptr) AccessInterceptor::current->on_fence(access);
}

}  // namespace furlong::test_support

namespace furlong {

template <typename Word>
[[nodiscard]] Word load_shared(const Word& word, std::memory_order order, const char* file = __builtin_FILE(),
                               int line = __builtin_LINE()) noexcept {
  const Word value = __atomic_load_n(&word, __ATOMIC_RELAXED);
  test_support::AccessInterceptor* const interceptor = test_support::AccessInterceptor::current;
  if (interceptor == nullptr) return value;
  return static_cast<Word>(interceptor->on_load(&word, sizeof(Word), value, {order, false, file, line}));
}

template <typename Word>
void store_shared(Word& word, Word value, std::memory_order order, const char* file = __builtin_FILE(),
                  int line = __builtin_LINE()) noexcept {
  test_support::intercept_store(word, value, {order, false, file, line});
}

inline void fence_shared(std::memory_order order, const char* file = __builtin_FILE(),
                         int line = __builtin_LINE()) noexcept {
  test_support::intercept_fence({order, false, file, line});
}

// The orderings must suffice without the checksums.
[[nodiscard]] inline bool is_checksum_equal(std::uint64_t /*stored*/, std::uint64_t /*computed*/) noexcept {
  return true;
}

[[nodiscard]] inline WordPair load_shared_pair(const std::uint64_t* words, const char* file = __builtin_FILE(),
                                               int line = __builtin_LINE()) noexcept {
  const std::uint64_t first = load_shared(words[0], std::memory_order_relaxed, file, line);
  return WordPair{first, load_shared(words[1], std::memory_order_relaxed, file, line)};
}

template <typename Vector>
void load_shared_vector(const std::uint64_t* words, Vector& value, const char* file = __builtin_FILE(),
                        int line = __builtin_LINE()) noexcept {
  for (std::size_t index = 0; index < sizeof(Vector) / 8; ++index)
    value[index] = load_shared(words[index], std::memory_order_relaxed, file, line);
}

inline void store_shared_quad(std::uint64_t* words, const WordQuad& value, const char* file = __builtin_FILE(),
                              int line = __builtin_LINE()) noexcept {
  for (int index = 0; index < 4; ++index)
    store_shared<std::uint64_t>(words[index], value[index], std::memory_order_relaxed, file, line);
}

inline void stream_shared_vector(std::uint64_t* words, WordPair value, const char* file = __builtin_FILE(),
                                 int line = __builtin_LINE()) noexcept {
  test_support::intercept_store<std::uint64_t>(words[0], value[0], {std::memory_order_relaxed, true, file, line});
  test_support::intercept_store<std::uint64_t>(words[1], value[1], {std::memory_order_relaxed, true, file, line});
}

// The caller ignores the last word, so exploring its values would only repeat executions.
template <std::size_t Width>
[[nodiscard]] WordLine<Width> load_shared_line(const std::uint64_t* words, const char* file = __builtin_FILE(),
                                               int line = __builtin_LINE()) noexcept {
  typename WordLine<Width>::Words copy{};
  for (std::size_t index = 0; index + 1 < kWordsPerLine; ++index) {
    copy[index] = load_shared(words[index], std::memory_order_relaxed, file, line);
  }
  copy.back() = words[kWordsPerLine - 1];
  return WordLine<Width>::make(copy);
}

template <std::size_t Width>
void stream_shared_line(std::uint64_t* words, const WordLine<Width>& value, const char* file = __builtin_FILE(),
                        int line = __builtin_LINE()) noexcept {
  for (std::size_t index = 0; index < kWordsPerLine; ++index) {
    test_support::intercept_store<std::uint64_t>(words[index], value.vectors[index / Width][index % Width],
                                                 {std::memory_order_relaxed, true, file, line});
  }
}

#if defined(FURLONG_HAS_LINE_GROUPS)
[[nodiscard, FURLONG_AVX512]] inline WordOctet load_shared_octet(const std::uint64_t* words,
                                                                 const char* file = __builtin_FILE(),
                                                                 int line = __builtin_LINE()) noexcept {
  WordOctet copy{};
  for (std::size_t index = 0; index < kWordsPerLine; ++index)
    copy[index] = load_shared(words[index], std::memory_order_relaxed, file, line);
  return copy;
}

[[FURLONG_AVX512]] inline void store_shared_words(std::uint64_t* words, std::uint8_t word_mask, WordOctet value,
                                                  const char* file = __builtin_FILE(),
                                                  int line = __builtin_LINE()) noexcept {
  for (std::size_t index = 0; index < kWordsPerLine; ++index) {
    if ((word_mask >> index & 1U) != 0)
      store_shared<std::uint64_t>(words[index], value[index], std::memory_order_relaxed, file, line);
  }
}

[[FURLONG_AVX512]] inline void stream_shared_octet(std::uint64_t* words, WordOctet value,
                                                   const char* file = __builtin_FILE(),
                                                   int line = __builtin_LINE()) noexcept {
  for (std::size_t index = 0; index < kWordsPerLine; ++index)
    test_support::intercept_store<std::uint64_t>(words[index], value[index],
                                                 {std::memory_order_relaxed, true, file, line});
}
#endif

inline void fence_streamed(const char* file = __builtin_FILE(), int line = __builtin_LINE()) noexcept {
  test_support::intercept_fence({std::memory_order_release, true, file, line});
}

}  // namespace furlong
