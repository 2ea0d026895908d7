#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace furlong {

// Throws std::invalid_argument unless `stream` is 1 to 64 letters, digits, '_', '-' or '.', as it is part of paths.
void validate_stream_name(std::string_view stream);

// Each partition of a stream that has several is a stream of its own to daemons, named STREAM+INDEX.
[[nodiscard]] std::string get_partition_name(std::string_view stream, std::uint32_t partition_index);
// `name` without a partition's index.
[[nodiscard]] std::string_view get_whole_stream_name(std::string_view name) noexcept;
// True if `name` is `stream`, or one of its partitions.
[[nodiscard]] inline bool is_part_of_stream(std::string_view name, std::string_view stream) noexcept {
  return name == stream || get_whole_stream_name(name) == stream;
}
// Like validate_stream_name, but it also accepts the name of a partition.
void validate_segment_name(std::string_view name);

// 64-bit FNV-1a.
[[nodiscard]] constexpr std::uint64_t hash_text(std::string_view text) noexcept {
  std::uint64_t hash = 0xCBF2'9CE4'8422'2325;
  for (const char character : text) hash = (hash ^ static_cast<unsigned char>(character)) * 0x100'0000'01B3;
  return hash;
}

// Segments and datagrams carry it.
[[nodiscard]] constexpr std::uint64_t get_stream_id(std::string_view stream) noexcept { return hash_text(stream); }

}  // namespace furlong
