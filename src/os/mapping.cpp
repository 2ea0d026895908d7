#include "os/mapping.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cerrno>
#include <cstdint>
#include <system_error>

#include "os/blocked_signals.hpp"
#include "os/close_on_fork.hpp"
#include "os/page_population.hpp"

namespace furlong {
namespace {

// Only a mapping at a multiple of the huge page size can use the file's huge pages. Empty, with errno set, on failure.
std::span<std::byte> map_aligned(const FileDescriptor& descriptor, std::size_t size, int protection, int flags) {
  const std::size_t reserved_size = size + kHugePageSize;
  void* const reservation = mmap(nullptr, reserved_size, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (reservation == MAP_FAILED) return {};
  auto* const begin = static_cast<std::byte*>(reservation);
  const std::size_t padding = -reinterpret_cast<std::uintptr_t>(begin) % kHugePageSize;
  if (mmap(begin + padding, size, protection, MAP_SHARED | MAP_FIXED | flags, descriptor.get(), 0) == MAP_FAILED) {
    munmap(begin, reserved_size);
    return {};
  }
  const auto page_size = static_cast<std::size_t>(sysconf(_SC_PAGESIZE));
  const std::size_t end_offset = padding + (size + page_size - 1) / page_size * page_size;
  if (padding != 0) munmap(begin, padding);
  munmap(begin + end_offset, reserved_size - end_offset);
  return {begin + padding, size};
}

// Needs no mount option. It is only an optimization, so it stops at the first failure, such as an older kernel's.
void allocate_huge_pages(const FileDescriptor& descriptor, std::size_t size) {
  if (size < kHugePageSize || ftruncate(descriptor.get(), static_cast<off_t>(size)) != 0) return;
  const std::span<std::byte> bytes = map_aligned(descriptor, size, PROT_READ | PROT_WRITE, 0);
  if (bytes.empty()) return;
  visit_huge_pages(size, [&](std::size_t offset) {
    // The kernel collapses only a range that has a page.
    return madvise(&bytes[offset], 1, kPopulateWriteAdvice) == 0 &&
           madvise(&bytes[offset], kHugePageSize, kCollapseAdvice) == 0;
  });
  munmap(bytes.data(), size);
}

}  // namespace

void throw_errno(const std::string& message) { throw std::system_error(errno, std::generic_category(), message); }

FileDescriptor::FileDescriptor(int descriptor) noexcept : descriptor_(descriptor) {
  if (descriptor < 0 || descriptor > STDERR_FILENO) return;
  descriptor_ = fcntl(descriptor, F_DUPFD_CLOEXEC, STDERR_FILENO + 1);
  close(descriptor);
}

FileDescriptor::~FileDescriptor() {
  if (is_closed_on_fork_) remove_close_on_fork(descriptor_);
  if (is_open()) close(descriptor_);
}

void FileDescriptor::set_close_on_fork() {
  add_close_on_fork(descriptor_);
  is_closed_on_fork_ = true;
}

Mapping::Mapping(const FileDescriptor& descriptor, std::size_t size, Access access, const std::string& path) {
  const int protection = access == Access::kReadWrite ? PROT_READ | PROT_WRITE : PROT_READ;
  bytes_ = map_aligned(descriptor, size, protection, MAP_POPULATE);
  if (bytes_.empty()) throw_errno("mmap failed: path=" + path + " size_bytes=" + std::to_string(size));
}

Mapping::~Mapping() {
  if (!bytes_.empty()) munmap(bytes_.data(), bytes_.size());
}

void Mapping::exclude_from_fork() const {
  if (madvise(bytes_.data(), bytes_.size(), MADV_DONTFORK) != 0) throw_errno("madvise(MADV_DONTFORK) failed");
}

void allocate_file(const FileDescriptor& descriptor, std::size_t size, const std::string& path) {
  // Older kernels undo a tmpfs allocation at any signal, so under an interval timer no attempt would finish.
  const BlockedSignals blocked_signals;
  allocate_huge_pages(descriptor, size);
  int error = EINTR;
  while (error == EINTR) error = posix_fallocate(descriptor.get(), 0, static_cast<off_t>(size));
  if (error == 0) return;
  unlink(path.c_str());
  throw std::system_error(error, std::generic_category(),
                          "cannot allocate shared memory: path=" + path + " required_bytes=" + std::to_string(size) +
                              "; enlarge the filesystem, or lower ring_slots or max_instruments");
}

}  // namespace furlong
