#include "feed/files/dbn_metadata.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <limits>

#include "feed/files/decimal.hpp"

namespace furlong {
namespace {

constexpr std::size_t kPreludeSize = 8;
constexpr std::size_t kFixedSize = 112;
constexpr std::uint8_t kInstrumentIdSymbology = 0;
constexpr std::uint8_t kParentSymbology = 4;
constexpr std::uint16_t kMixedSchema = 0xFFFF;

std::uint32_t read_count(ByteStream& stream) { return read_unaligned<std::uint32_t>(stream.read_bytes(4), 0); }

// Reads a date written as the number YYYYMMDD.
std::int64_t read_day(ByteStream& stream) {
  const std::uint32_t date = read_count(stream);
  const auto calendar_date = std::chrono::year(static_cast<int>(date / 10'000 % 10'000)) /
                             std::chrono::month(date / 100 % 100) / std::chrono::day(date % 100);
  return calendar_date.ok() ? std::chrono::sys_days(calendar_date).time_since_epoch().count() : 0;
}

// A parent symbol stands for many instruments. A request for one is mapped by each contract's own symbol.
bool is_parent_symbol(std::string_view symbol) {
  return symbol.ends_with(".FUT") || symbol.ends_with(".OPT") || symbol.ends_with(".SPOT");
}

// A mapping relates the requested symbol to the returned one. It names an instrument if exactly one is an id.
void read_mapping(ByteStream& stream, std::uint8_t input_symbology, std::uint8_t output_symbology,
                  DbnMetadata& metadata) {
  const bool is_input_id = input_symbology == kInstrumentIdSymbology;
  const std::string input = parse_dbn_symbol(stream.read_bytes(metadata.symbol_width));
  const bool is_usable = is_input_id != (output_symbology == kInstrumentIdSymbology) &&
                         (input_symbology != kParentSymbology || !is_parent_symbol(input));
  for (std::uint32_t count = read_count(stream); count != 0; --count) {
    const std::int64_t begin_day = read_day(stream);
    const std::int64_t end_day = read_day(stream);
    const std::string output = parse_dbn_symbol(stream.read_bytes(metadata.symbol_width));
    if (!is_usable || input.empty() || output.empty()) continue;
    const std::int64_t id = parse_decimal(is_input_id ? input : output, 0).value_or(-1);
    if (id < 0 || id > std::numeric_limits<std::uint32_t>::max()) continue;
    metadata.symbols[static_cast<std::uint32_t>(id)].push_back({begin_day, end_day, is_input_id ? output : input});
  }
}

}  // namespace

// A session can begin before midnight UTC of its first mapped date, so the nearest interval is the fallback.
const DbnSymbolInterval* DbnMetadata::find_interval(std::uint32_t instrument_id, std::int64_t day) const {
  const auto entry = symbols.find(instrument_id);
  if (entry == symbols.end()) return nullptr;
  const auto get_distance = [day](const DbnSymbolInterval& interval) {
    return std::max(interval.begin_day - day, day + 1 - interval.end_day);
  };
  return &*std::ranges::min_element(entry->second, {}, get_distance);
}

std::vector<std::string> DbnMetadata::find_symbols(std::uint32_t instrument_id, std::int64_t day) const {
  const DbnSymbolInterval& nearest = *find_interval(instrument_id, day);
  const std::int64_t mapped_day = std::max(nearest.begin_day, std::min(day, nearest.end_day - 1));
  std::vector names{nearest.symbol};
  for (const auto& [begin_day, end_day, symbol] : symbols.at(instrument_id)) {
    if (begin_day <= mapped_day && mapped_day < end_day && std::ranges::find(names, symbol) == names.end())
      names.push_back(symbol);
  }
  return names;
}

DbnMetadata read_dbn_metadata(ByteStream& stream) {
  const auto prelude = stream.peek_bytes(kPreludeSize);
  DbnMetadata metadata{.version = read_unaligned<std::uint8_t>(prelude, 3)};
  if (metadata.version < 1 || metadata.version > 3) {
    stream.throw_error(fmt::format("DBN version {} is not supported; versions 1 to 3 are", metadata.version));
  }
  const std::uint64_t end_offset = stream.get_offset() + kPreludeSize + read_unaligned<std::uint32_t>(prelude, 4);

  const auto fixed = stream.read_bytes(kFixedSize);
  metadata.dataset = parse_dbn_symbol(fixed.subspan(kPreludeSize, 16));
  metadata.has_mixed_schemas = read_unaligned<std::uint16_t>(fixed, 24) == kMixedSchema;
  const std::size_t symbology_offset = metadata.version == 1 ? 58 : 50;
  const auto input_symbology = read_unaligned<std::uint8_t>(fixed, symbology_offset);
  const auto output_symbology = read_unaligned<std::uint8_t>(fixed, symbology_offset + 1);
  metadata.symbol_width = metadata.version == 1 ? 22 : read_unaligned<std::uint16_t>(fixed, 53);
  stream.skip_bytes(read_unaligned<std::uint32_t>(fixed, 108));  // The schema definition.
  for (int list = 0; list < 3; ++list) stream.skip_bytes(read_count(stream) * metadata.symbol_width);
  for (std::uint32_t count = read_count(stream); count != 0; --count) {
    read_mapping(stream, input_symbology, output_symbology, metadata);
  }
  if (stream.get_offset() > end_offset)
    stream.throw_error(fmt::format("the metadata overruns its stated end, byte {}", end_offset));
  stream.skip_bytes(end_offset - stream.get_offset());
  return metadata;
}

std::string parse_dbn_symbol(std::span<const std::byte> field) {
  const std::string_view text = view_text(field);
  return std::string(text.substr(0, text.find('\0')));
}

}  // namespace furlong
