#include "scenario/records/record_file.hpp"

#include <fcntl.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstring>
#include <filesystem>
#include <utility>

namespace furlong::scenario {
namespace {

struct RecordPrefix {
  RecordType type;             // 0 in reserved space that is still unused.
  std::uint32_t payload_size;  // Without the padding to a multiple of 8.
};

constexpr std::size_t get_padded_size(std::size_t size) { return (size + 7) / 8 * 8; }

iovec make_vector(std::span<const std::byte> bytes) { return {const_cast<std::byte*>(bytes.data()), bytes.size()}; }

}  // namespace

RecordAppender::RecordAppender(std::string path, std::span<const std::byte> header, std::size_t reserved_size)
    : path_(std::move(path)), end_offset_(header.size()) {
  const std::string temporary_path = path_ + ".tmp";
  descriptor_ = open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0644);
  if (descriptor_ < 0) throw_file_error("open", temporary_path);
  errno = posix_fallocate(descriptor_, 0, static_cast<off_t>(header.size() + reserved_size));
  if (errno != 0) throw_file_error("posix_fallocate", temporary_path);
  mapping_.emplace(temporary_path, MappedFile::Access::kReadWrite);
  // Takes the page faults now, and not while latency is measured.
  std::ranges::fill(mapping_->get_bytes(), std::byte{});
  std::memcpy(get_header_bytes(), header.data(), header.size());
  std::filesystem::rename(temporary_path, path_);
}

RecordAppender::~RecordAppender() { close(descriptor_); }

void RecordAppender::append_bytes(RecordType type, std::span<const std::byte> record, std::span<const std::byte> tail) {
  static constexpr std::array<std::byte, 8> kPadding{};
  const std::size_t size = record.size() + tail.size();
  const RecordPrefix prefix{type, static_cast<std::uint32_t>(size)};
  const std::size_t total_size = sizeof(prefix) + get_padded_size(size);
  const std::size_t offset = std::exchange(end_offset_, end_offset_ + total_size);
  if (end_offset_ <= mapping_->get_bytes().size()) {
    std::byte* const target = &mapping_->get_bytes()[offset];
    std::ranges::copy(tail, std::ranges::copy(record, target + sizeof(prefix)).out);
    std::atomic_signal_fence(std::memory_order_release);  // A kill must not leave a prefix without its payload.
    std::memcpy(target, &prefix, sizeof(prefix));
    return;
  }
  const std::array vectors{make_vector(std::as_bytes(std::span(&prefix, 1))), make_vector(record), make_vector(tail),
                           make_vector(std::span(kPadding).first(get_padded_size(size) - size))};
  if (pwritev(descriptor_, vectors.data(), vectors.size(), static_cast<off_t>(offset)) !=
      static_cast<ssize_t>(total_size)) {
    throw_file_error("pwritev", path_);
  }
}

std::vector<RecordView> parse_records(std::span<const std::byte> bytes, std::int64_t magic, std::size_t header_size,
                                      const std::string& path) {
  if (bytes.size() < header_size || std::memcmp(bytes.data(), &magic, sizeof(magic)) != 0) {
    throw std::runtime_error("not a record file of the expected kind and format version: path=" + path);
  }
  std::vector<RecordView> records;
  for (bytes = bytes.subspan(header_size); bytes.size() >= sizeof(RecordPrefix);) {
    RecordPrefix prefix{};
    std::memcpy(&prefix, bytes.data(), sizeof(prefix));
    const std::size_t size = sizeof(prefix) + get_padded_size(prefix.payload_size);
    if (prefix.type == RecordType{} || size > bytes.size()) break;
    records.push_back({prefix.type, bytes.subspan(sizeof(prefix), prefix.payload_size)});
    bytes = bytes.subspan(size);
  }
  return records;
}

}  // namespace furlong::scenario
