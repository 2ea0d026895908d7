#include "scenario/records/mapped_file.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cerrno>
#include <filesystem>
#include <system_error>

namespace furlong::scenario {

void throw_file_error(const std::string& operation, const std::string& path) {
  throw std::system_error(errno, std::generic_category(), operation + " failed: path=" + path);
}

MappedFile::MappedFile(const std::string& path, Access access) {
  const std::size_t size = std::filesystem::file_size(path);
  if (size == 0) return;
  const bool is_writable = access == Access::kReadWrite;
  const int descriptor = open(path.c_str(), (is_writable ? O_RDWR : O_RDONLY) | O_CLOEXEC);
  if (descriptor < 0) throw_file_error("open", path);
  void* const address =
      mmap(nullptr, size, is_writable ? PROT_READ | PROT_WRITE : PROT_READ, MAP_SHARED, descriptor, 0);
  close(descriptor);
  if (address == MAP_FAILED) throw_file_error("mmap", path);
  bytes_ = {static_cast<std::byte*>(address), size};
}

MappedFile::~MappedFile() {
  if (!bytes_.empty()) munmap(bytes_.data(), bytes_.size());
}

}  // namespace furlong::scenario
