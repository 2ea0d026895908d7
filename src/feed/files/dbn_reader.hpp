#pragma once

#include <cstdint>
#include <span>

#include "feed/files/byte_stream.hpp"
#include "feed/files/dbn_metadata.hpp"

namespace furlong {

enum class DbnRecordType : std::uint8_t {
  kTrade = 0x00,
  kMbp1 = 0x01,  // Also TBBO.
  kMbp10 = 0x0A,
  kStatus = 0x12,
  kDefinition = 0x13,
  kImbalance = 0x14,
  kError = 0x15,
  kSymbolMapping = 0x16,
  kMbo = 0xA0,
  kConsolidatedMbp1 = 0xB1,
  kConsolidatedBboSecond = 0xC0,
  kConsolidatedBboMinute = 0xC1,
  kConsolidatedTbbo = 0xC2,
  kBboSecond = 0xC3,
  kBboMinute = 0xC4,
};

struct DbnRecordHeader {
  std::uint8_t word_count;
  DbnRecordType type;
  std::uint16_t publisher_id;
  std::uint32_t instrument_id;
  std::int64_t event_time_ns;  // Negative if undefined.
};
static_assert(sizeof(DbnRecordHeader) == 16);

// The records of one DBN file. Files that were joined with cat are its sections. Errors throw std::runtime_error.
class DbnReader {
 public:
  explicit DbnReader(ByteStream stream);

  // Advances to the next record, which the other functions describe. Returns false at the end of the file.
  [[nodiscard]] bool read_record();
  [[nodiscard]] const DbnRecordHeader& get_header() const noexcept { return header_; }
  // Throws if the record has fewer than min_size bytes.
  [[nodiscard]] std::span<const std::byte> get_record(std::size_t min_size) const {
    if (record_.size() < min_size) throw_size_error(min_size);
    return record_;
  }
  // Of a definition or a symbol mapping.
  [[nodiscard]] std::string parse_symbol() const;
  // ts_recv, or else ts_event, or else the previous record's time. 0 until a record has had one.
  [[nodiscard]] std::int64_t get_time_ns() const noexcept { return time_ns_; }
  [[nodiscard]] bool has_own_time() const { return parse_time_ns() >= 0; }
  [[nodiscard]] std::uint32_t get_section_index() const noexcept { return section_index_; }
  [[nodiscard]] const DbnMetadata& get_metadata() const noexcept { return metadata_; }
  [[nodiscard]] const ByteStream& get_stream() const noexcept { return stream_; }

 private:
  [[nodiscard]] std::int64_t parse_time_ns() const;
  [[noreturn]] void throw_size_error(std::size_t min_size) const;

  ByteStream stream_;
  DbnMetadata metadata_;
  DbnRecordHeader header_{};
  std::span<const std::byte> record_;
  std::int64_t time_ns_ = 0;
  std::uint32_t section_index_ = 0;
  bool is_section_start_ = false;  // No record of a later section has had a time yet.
};

}  // namespace furlong
