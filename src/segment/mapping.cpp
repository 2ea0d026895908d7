#include "segment/mapping.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cerrno>
#include <system_error>
#include "core/blocked_signals.hpp"
#include "segment/close_on_fork.hpp"

namespace furlong {

void throw_errno(const std::string& message) { throw std::system_error(errno, std::generic_category(), message); }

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
  void* const address = mmap(nullptr, size, protection, MAP_SHARED | MAP_POPULATE, descriptor.get(), 0);
  if (address == MAP_FAILED) throw_errno("mmap failed: path=" + path + " size_bytes=" + std::to_string(size));
  bytes_ = {static_cast<std::byte*>(address), size};
}

Mapping::~Mapping() {
  if (!bytes_.empty()) munmap(bytes_.data(), bytes_.size());
}

void allocate_file(const FileDescriptor& descriptor, std::size_t size, const std::string& path) {
  // Older kernels undo a tmpfs allocation at any signal, so under an interval timer no attempt would finish.
  const BlockedSignals blocked_signals;
  int error = EINTR;
  while (error == EINTR) error = posix_fallocate(descriptor.get(), 0, static_cast<off_t>(size));
  if (error == 0) return;
  unlink(path.c_str());
  throw std::system_error(error, std::generic_category(),
                          "cannot allocate shared memory: path=" + path + " required_bytes=" + std::to_string(size) +
                              "; enlarge the filesystem, or lower ring_slots or max_instruments");
}

}  // namespace furlong
