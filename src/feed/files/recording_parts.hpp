#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>

#include "feed/files/block_format.hpp"
#include "feed/files/byte_stream.hpp"
#include "feed/files/market_table.hpp"
#include "os/mapping.hpp"

// The files PATH.000001, PATH.000002 and so on of a rotated recording. Every failure throws std::runtime_error.
namespace furlong {

[[nodiscard]] std::string format_part_path(const std::string& recording_path, std::uint32_t part_number);
// The existing parts' paths, by part number, including those with the further suffix of a compression.
[[nodiscard]] std::multimap<std::uint32_t, std::string> find_parts(const std::string& recording_path);
// One path for each part number. While a part is being compressed it has two files, and this is the uncompressed one.
[[nodiscard]] std::map<std::uint32_t, std::string> find_readable_parts(const std::string& recording_path);
// True if the suffix is that of a compression that ByteStream cannot decode.
[[nodiscard]] bool has_unsupported_compression(const std::string& path);
// Excludes other recorders until the result is closed.
[[nodiscard]] FileDescriptor lock_parts(const std::string& recording_path);

// True for a part that a full disk, a crash or a power loss has left without even the header of a block.
[[nodiscard]] bool is_unwritten_part(const std::string& path);
// True for a part whose first sector was lost. Its blocks cannot be verified without the file header.
[[nodiscard]] bool has_unwritten_header(const std::string& path, ByteStream& stream);
// That of the header: 0 for a recording without parts. Empty if `path` is not a readable recording.
[[nodiscard]] std::optional<std::uint32_t> read_part_number(const std::string& path);
// The time of the part's last entry, in ns since the Unix epoch. Empty if the part is unreadable.
[[nodiscard]] std::optional<std::int64_t> find_part_end_time_ns(const std::string& path);

// True for an uncompressed part that has no entry after its opening keyframe, which only repeats the previous part's
// end.
[[nodiscard]] bool has_only_opening_keyframe(const std::string& path);

// What the next part needs to continue a part.
struct PartEnd {
  MarketTable symbols;  // It has only those and the position: see apply_symbols.
  // The whole state, which can take longer than the host's ring lasts. Call it once; it throws std::runtime_error.
  std::function<MarketTable()> read_table;
  std::uint32_t last_block_checksum = 0;
  RecordedContent content;
};
// Empty if the part is unreadable or compressed, or has no position of a stream at its end.
[[nodiscard]] std::optional<PartEnd> read_part_end(const std::string& path);

}  // namespace furlong
