#include "scenario/reader/process_probes.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <new>

#include "furlong/clock.hpp"
#include "scenario/records/mapped_file.hpp"

namespace {

std::uint64_t allocation_count = 0;  // The reader has one thread.

void* allocate_counted(std::size_t size, std::size_t alignment) {
  ++allocation_count;
  void* address = nullptr;
  if (posix_memalign(&address, std::max(alignment, sizeof(void*)), size) != 0) throw std::bad_alloc();
  return address;
}

}  // namespace

// The array forms call these. The nothrow form is replaced too, because ASan has its own, which free() must not
// release.
void* operator new(std::size_t size) { return allocate_counted(size, alignof(std::max_align_t)); }
void* operator new(std::size_t size, const std::nothrow_t& /*tag*/) noexcept {
  try {
    return allocate_counted(size, alignof(std::max_align_t));
  } catch (const std::bad_alloc&) {
    return nullptr;
  }
}
void* operator new(std::size_t size, std::align_val_t alignment) {
  return allocate_counted(size, static_cast<std::size_t>(alignment));
}
void operator delete(void* address) noexcept { std::free(address); }
void operator delete(void* address, std::size_t /*size*/) noexcept { std::free(address); }
void operator delete(void* address, std::align_val_t /*alignment*/) noexcept { std::free(address); }
void operator delete(void* address, std::size_t /*size*/, std::align_val_t /*alignment*/) noexcept {
  std::free(address);
}

namespace furlong::scenario {

std::uint64_t get_allocation_count() noexcept { return allocation_count; }

std::uint64_t read_own_memory_bytes() {
  constexpr const char* kPath = "/proc/self/statm";
  static const int descriptor = open(kPath, O_RDONLY | O_CLOEXEC);
  std::array<char, 128> text{};
  if (pread(descriptor, text.data(), text.size() - 1, 0) <= 0) throw_file_error("pread", kPath);
  std::array<std::uint64_t, 3> page_counts{};  // Total, resident, shared.
  char* position = text.data();
  for (std::uint64_t& page_count : page_counts) page_count = std::strtoull(position, &position, 10);
  return (page_counts[1] - page_counts[2]) * static_cast<std::uint64_t>(getpagesize());
}

void measure_noise_floor(std::int64_t duration_ns, Histogram& delays) noexcept {
  constexpr std::int64_t kEventIntervalNs = 100;
  std::int64_t event_time_ns = get_time_ns();
  const std::int64_t end_time_ns = event_time_ns + duration_ns;
  while (event_time_ns < end_time_ns) {
    const std::int64_t now_ns = get_time_ns();
    for (; event_time_ns <= now_ns; event_time_ns += kEventIntervalNs) delays.record(now_ns - event_time_ns);
  }
}

}  // namespace furlong::scenario
