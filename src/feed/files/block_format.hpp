#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

// Version 2 of binary feed files and recordings, as docs/file-formats.md specifies it: a header, then blocks.
namespace furlong {

inline constexpr std::string_view kBinaryFeedMagic = "FURLFEED";  // The file must have its end block.
inline constexpr std::string_view kRecordingMagic = "FURLRECD";   // Every prefix of the file is valid.
inline constexpr std::uint32_t kBlockFormatVersion = 2;

// What a recorder subscribed to. It is zero in other files, and in those of releases before 0.4.
struct RecordedContent {
  static constexpr std::uint32_t kSelectedSymbols = 1;
  static constexpr std::uint32_t kOnlyTrades = 2;

  std::uint32_t stream_checksum = 0;  // Of the stream's name, with its lowest bit set.
  std::uint32_t flags = 0;

  [[nodiscard]] static RecordedContent describe_stream(std::string_view stream, std::uint32_t flags = 0) noexcept;
  friend bool operator==(const RecordedContent&, const RecordedContent&) = default;
};

struct BlockFileHeader {
  std::array<char, 8> magic{};
  std::uint32_t version = kBlockFormatVersion;
  std::uint32_t part_number = 0;   // From 1 in a rotated recording; otherwise 0.
  std::int64_t start_time_ns = 0;  // Entry time 0 on the file's clock. Equal in the parts of one recorder run.
  // In the first part of a recorder run that continues the previous part: the checksum of that part's last block
  // header.
  std::uint32_t previous_block_checksum = 0;
  RecordedContent content;
  std::array<std::uint32_t, 6> reserved{};
  std::uint32_t checksum = 0;
};
static_assert(sizeof(BlockFileHeader) == 64);

enum class BlockType : std::uint8_t {
  kEntries = 1,
  kKeyframe,  // Consecutive ones hold a snapshot of the state so far, which only a reader that starts there needs.
  kEnd,
};

inline constexpr std::string_view kBlockMagic = "FBLK";

struct BlockHeader {
  std::array<char, 4> magic{'F', 'B', 'L', 'K'};
  BlockType type{};
  std::uint8_t reserved = 0;
  std::uint16_t entry_count = 0;
  std::int64_t time_ns = 0;           // Of the first entry. In the end block, of the file's last.
  std::uint64_t keyframe_offset = 0;  // Where decoding must start to reach this block.
  std::uint64_t payload_checksum = 0;
  std::uint32_t payload_size = 0;
  std::uint32_t checksum = 0;
};
static_assert(sizeof(BlockHeader) == 40);

[[nodiscard]] std::uint64_t compute_file_checksum(std::span<const std::byte> bytes, std::uint64_t seed = 0) noexcept;

// A block's seed is its offset plus the file header's checksum, so that a moved or foreign block is invalid too.
template <typename Header>
[[nodiscard]] std::uint32_t compute_header_checksum(const Header& header, std::uint64_t seed = 0) noexcept {
  return static_cast<std::uint32_t>(
      compute_file_checksum(std::as_bytes(std::span(&header, 1)).first(offsetof(Header, checksum)), seed));
}

}  // namespace furlong
