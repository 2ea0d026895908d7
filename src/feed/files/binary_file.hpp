#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "feed/files/file_io.hpp"
#include "feed/trace.hpp"

namespace furlong {

// The binary feed file of docs/feeds.md: one header, then record_count records.
inline constexpr std::string_view kBinaryFeedMagic = "FURLFEED";
inline constexpr std::uint32_t kBinaryFeedVersion = 1;

struct BinaryFeedHeader {
  std::array<char, 8> magic{};
  std::uint32_t version = 0;
  std::uint32_t record_size = 0;
  std::uint64_t record_count = 0;
  std::int64_t duration_ns = 0;        // The last scheduled time.
  std::uint32_t instrument_count = 0;  // The highest instrument_id plus one.
  std::array<std::uint32_t, 7> reserved{};
};
static_assert(sizeof(BinaryFeedHeader) == 64);

struct BinaryFeedRecord {
  std::int64_t scheduled_time_ns = 0;
  Update update;
};
static_assert(sizeof(BinaryFeedRecord) == 48);

class BinaryFileTrace final : public Trace {
 public:
  // Checks every record, which also brings the file into memory. Throws std::runtime_error.
  BinaryFileTrace(InputFile file, std::uint32_t max_instruments);

  [[nodiscard]] std::size_t read(const TraceBuffer& buffer) noexcept override;
  [[nodiscard]] const BinaryFeedHeader& get_header() const noexcept { return header_; }

 private:
  void validate_header(std::uint32_t max_instruments) const;
  void validate_records() const;
  [[nodiscard]] BinaryFeedRecord load_record(std::uint64_t index) const noexcept;

  InputFile file_;
  BinaryFeedHeader header_;
  std::uint64_t next_index_ = 0;
};

// Writes the rest of `trace` and commits the file. Returns the number of records.
std::uint64_t write_binary_feed(Trace& trace, OutputFile& output);

}  // namespace furlong
