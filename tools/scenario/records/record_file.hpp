#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <stdexcept>
#include <string>
#include <vector>

#include "scenario/records/mapped_file.hpp"
#include "scenario/records/record_format.hpp"

namespace furlong::scenario {

// The untyped part of RecordWriter.
class RecordAppender {
 public:
  // The file appears at `path` with its header complete.
  // The first reserved_size bytes of records are stored through a mapping, since a write call stalls for 30 us or more.
  // They survive a kill, but not a power loss.
  RecordAppender(std::string path, std::span<const std::byte> header, std::size_t reserved_size);
  RecordAppender(const RecordAppender&) = delete;
  RecordAppender& operator=(const RecordAppender&) = delete;
  ~RecordAppender();

  // At most one system call and no allocation. Throws std::system_error if the file system is full.
  template <typename Record, typename Element = std::byte>
  void append(const Record& record, std::span<const Element> tail = {}) {
    append_bytes(Record::kType, std::as_bytes(std::span(&record, 1)), std::as_bytes(tail));
  }

 protected:
  [[nodiscard]] std::byte* get_header_bytes() const noexcept { return mapping_->get_bytes().data(); }

 private:
  void append_bytes(RecordType type, std::span<const std::byte> record, std::span<const std::byte> tail);

  std::string path_;
  int descriptor_ = -1;
  std::size_t end_offset_;
  std::optional<MappedFile> mapping_;
};

template <typename Header>
class RecordWriter : public RecordAppender {
 public:
  RecordWriter(const std::string& path, const Header& header, std::size_t reserved_size = 0)
      : RecordAppender(path, std::as_bytes(std::span(&header, 1)), reserved_size) {}

  [[nodiscard]] Header& get_header() const noexcept { return *reinterpret_cast<Header*>(get_header_bytes()); }
};

// One record of a mapped file.
struct RecordView {
  RecordType type{};
  std::span<const std::byte> payload;

  template <typename Record>
  [[nodiscard]] const Record& get_record() const {
    if (type != Record::kType || payload.size() < sizeof(Record)) {
      throw std::runtime_error("corrupt record: type=" + std::to_string(static_cast<std::uint32_t>(type)) +
                               " size_bytes=" + std::to_string(payload.size()));
    }
    return *reinterpret_cast<const Record*>(payload.data());
  }

  // What follows the Record.
  template <typename Record, typename Element>
  [[nodiscard]] std::span<const Element> get_tail() const {
    const auto* const elements = reinterpret_cast<const Element*>(&get_record<Record>() + 1);
    return {elements, (payload.size() - sizeof(Record)) / sizeof(Element)};
  }
};

// Omits a last record that a kill truncated. Throws std::runtime_error if the file does not begin with `magic`.
[[nodiscard]] std::vector<RecordView> parse_records(std::span<const std::byte> bytes, std::int64_t magic,
                                                    std::size_t header_size, const std::string& path);

template <typename Header>
class RecordFile {
 public:
  explicit RecordFile(const std::string& path)
      : mapping_(path), records_(parse_records(mapping_.get_bytes(), Header{}.magic, sizeof(Header), path)) {}

  [[nodiscard]] const Header& get_header() const noexcept {
    return *reinterpret_cast<const Header*>(mapping_.get_bytes().data());
  }
  [[nodiscard]] std::span<const RecordView> get_records() const noexcept { return records_; }

 private:
  MappedFile mapping_;
  std::vector<RecordView> records_;
};

}  // namespace furlong::scenario
