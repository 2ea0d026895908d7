#include "feed/files/output_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdio>
#include <filesystem>
#include <stdexcept>
#include <system_error>
#include "os/mapping.hpp"

namespace furlong {
namespace {

constexpr std::size_t kBufferSize = 256 << 10;
constexpr std::uint32_t kWritebackSize = 4 << 20;
constexpr off_t kCachedSize = 128 << 20;

[[noreturn]] void throw_exists(const std::string& path) {
  throw std::runtime_error(fmt::format("{}: the file exists; choose another path or pass --overwrite", path));
}

}  // namespace

bool check_existing_output(const std::string& path, bool should_overwrite) {
  struct stat status {};
  if (lstat(path.c_str(), &status) != 0) return false;
  if (!should_overwrite) throw_exists(path);
  if (!S_ISREG(status.st_mode)) throw std::runtime_error(fmt::format("{}: not a regular file", path));
  return true;
}

OutputFile::OutputFile(std::string path, WriteMode mode, bool should_overwrite, unsigned permissions)
    : path_(std::move(path)), should_overwrite_(should_overwrite), buffer_(kBufferSize) {
  const bool exists = check_existing_output(path_, should_overwrite);
  // Truncation would disturb a process that replays the old file, and after unlink the creation could fail.
  const bool is_replaced_now = exists && mode == WriteMode::kInPlace;
  std::filesystem::path open_path = path_;
  if (is_replaced_now) open_path.replace_filename("." + open_path.filename().string());  // No pattern matches it.
  if (is_replaced_now || mode == WriteMode::kAtomic) open_path += fmt::format(".{}.partial", getpid());
  descriptor_ = open(open_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, permissions);
  if (descriptor_ < 0) throw_errno("create");
  if (mode == WriteMode::kAtomic) temporary_path_ = open_path;
  if (!is_replaced_now || std::rename(open_path.c_str(), path_.c_str()) == 0) return;
  const int error = errno;
  close(descriptor_);
  unlink(open_path.c_str());
  errno = error;
  throw_errno("rename");
}

OutputFile::~OutputFile() {
  close(descriptor_);
  if (!temporary_path_.empty()) unlink(temporary_path_.c_str());
}

void OutputFile::append_large(std::span<const std::byte> bytes) {
  flush();
  if (bytes.size() > buffer_.size()) return write_bytes(bytes);
  std::memcpy(buffer_.data(), bytes.data(), bytes.size());
  buffered_size_ = bytes.size();
}

void OutputFile::overwrite_start(std::span<const std::byte> bytes) {
  flush();
  if (pwrite(descriptor_, bytes.data(), bytes.size(), 0) != static_cast<ssize_t>(bytes.size())) throw_errno("write");
}

void OutputFile::flush() {
  write_bytes(std::span(buffer_).first(buffered_size_));
  buffered_size_ = 0;
}

void OutputFile::write_bytes(std::span<const std::byte> bytes) {
  while (!bytes.empty()) {
    const ssize_t result = write(descriptor_, bytes.data(), bytes.size());
    if (result < 0 && errno == EINTR) continue;
    if (result < 0) throw_errno(fmt::format("write after {} bytes", written_size_));
    written_size_ += static_cast<std::size_t>(result);
    bytes = bytes.subspan(static_cast<std::size_t>(result));
  }
  if (temporary_path_.empty()) release_page_cache();
}

// Starts writeback early and drops what is on disk, so that a long recording reuses a few pages instead of filling the
// host's memory with dirty ones. Both calls are hints; a write error surfaces in commit().
void OutputFile::release_page_cache() noexcept {
  for (; written_size_ - submitted_size_ >= kWritebackSize; submitted_size_ += kWritebackSize) {
    const auto offset = static_cast<off_t>(submitted_size_);
    sync_file_range(descriptor_, offset, kWritebackSize, SYNC_FILE_RANGE_WRITE);
    if (offset >= kCachedSize) posix_fadvise(descriptor_, offset - kCachedSize, kWritebackSize, POSIX_FADV_DONTNEED);
  }
}

void OutputFile::commit() {
  flush();
  if (fsync(descriptor_) != 0) throw_errno("fsync");
  if (!temporary_path_.empty()) {
    if (!should_overwrite_ && access(path_.c_str(), F_OK) == 0) throw_exists(path_);
    if (std::rename(temporary_path_.c_str(), path_.c_str()) != 0) throw_errno("rename");
    temporary_path_.clear();
  }
  synchronize_directory();
}

// The fsync of a file does not cover its name. A directory without read permission cannot be synchronized, nor can one
// on a filesystem that answers EINVAL.
void OutputFile::synchronize_directory() const {
  const std::filesystem::path directory = std::filesystem::absolute(path_).parent_path();
  const FileDescriptor descriptor(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  const bool has_failed = descriptor.is_open() ? fsync(descriptor.get()) != 0 && errno != EINVAL : errno != EACCES;
  if (has_failed) throw_errno("fsync its directory");
}

void OutputFile::throw_errno(std::string_view operation) const {
  const int error = errno;
  throw std::system_error(error, std::generic_category(), fmt::format("{}: cannot {}", path_, operation));
}

}  // namespace furlong
