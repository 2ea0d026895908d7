#include "scenario/records/record_file.hpp"

#include <fcntl.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cstring>
#include <filesystem>
#include <utility>

namespace furlong::scenario {
namespace {

struct RecordPrefix {
  RecordType type;
  std::uint32_t payload_size;  // Without the padding to a multiple of 8.
};

constexpr std::size_t get_padded_size(std::size_t size) { return (size + 7) / 8 * 8; }

iovec make_vector(std::span<const std::byte> bytes) { return {const_cast<std::byte*>(bytes.data()), bytes.size()}; }

}  // namespace

RecordAppender::RecordAppender(std::string path, std::span<const std::byte> header) : path_(std::move(path)) {
  const std::string temporary_path = path_ + ".tmp";
  descriptor_ = open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_APPEND | O_CLOEXEC, 0644);
  if (descriptor_ < 0) throw_file_error("open", temporary_path);
  if (write(descriptor_, header.data(), header.size()) != std::ssize(header)) throw_file_error("write", temporary_path);
  mapping_.emplace(temporary_path, MappedFile::Access::kReadWrite);
  // Takes the page faults now, and not while latency is measured.
  std::memcpy(get_header_bytes(), header.data(), header.size());
  std::filesystem::rename(temporary_path, path_);
}

RecordAppender::~RecordAppender() { close(descriptor_); }

void RecordAppender::append_bytes(RecordType type, std::span<const std::byte> record, std::span<const std::byte> tail) {
  static constexpr std::array<std::byte, 8> kPadding{};
  const std::size_t size = record.size() + tail.size();
  const RecordPrefix prefix{type, static_cast<std::uint32_t>(size)};
  const std::array vectors{make_vector(std::as_bytes(std::span(&prefix, 1))), make_vector(record), make_vector(tail),
                           make_vector(std::span(kPadding).first(get_padded_size(size) - size))};
  const auto expected_size = static_cast<ssize_t>(sizeof(prefix) + get_padded_size(size));
  if (writev(descriptor_, vectors.data(), vectors.size()) != expected_size) throw_file_error("writev", path_);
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
    if (size > bytes.size()) break;
    records.push_back({prefix.type, bytes.subspan(sizeof(prefix), prefix.payload_size)});
    bytes = bytes.subspan(size);
  }
  return records;
}

}  // namespace furlong::scenario
