#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "feed/files/byte_stream.hpp"

namespace furlong {

inline constexpr std::string_view kDbnMagic = "DBN";

// The symbol of an instrument id on the days [begin_day, end_day), counted from 1970-01-01.
struct DbnSymbolInterval {
  std::int64_t begin_day;
  std::int64_t end_day;
  std::string symbol;
};

struct DbnMetadata {
  std::uint8_t version = 0;
  std::string dataset;  // An instrument id has a meaning only within it.
  bool has_mixed_schemas = false;
  std::size_t symbol_width = 0;
  std::unordered_map<std::uint32_t, std::vector<DbnSymbolInterval>> symbols;  // By the file's instrument id.

  // Null if the id has no mapping.
  [[nodiscard]] const DbnSymbolInterval* find_interval(std::uint32_t instrument_id, std::int64_t day) const;
  // The distinct symbols of the id on the day of that interval that is nearest to `day`. The id must have a mapping.
  [[nodiscard]] std::vector<std::string> find_symbols(std::uint32_t instrument_id, std::int64_t day) const;
};

// Leaves `stream` at the first record. Throws std::runtime_error.
[[nodiscard]] DbnMetadata read_dbn_metadata(ByteStream& stream);

// The text of a NUL-padded field.
[[nodiscard]] std::string parse_dbn_symbol(std::span<const std::byte> field);

}  // namespace furlong
