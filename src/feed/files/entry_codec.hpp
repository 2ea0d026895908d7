#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "feed/trace.hpp"
#include "os/huge_page_allocator.hpp"

struct ZSTD_CCtx_s;
struct ZSTD_DCtx_s;

// The payload of a block, as docs/file-formats.md specifies it: columns of differences in one zstd frame. It is
// lossless for every value of every byte of an entry. journal/file-format-2.md compares it with other encodings.
namespace furlong {

inline constexpr std::size_t kMaxBlockEntryCount = 4096;

// The last payload of each instrument and kind. Keys that share a slot only compress less.
class PayloadHistory {
 public:
  using Payload = std::array<std::uint64_t, 3>;

  [[nodiscard]] Payload& get_payload(std::uint64_t instrument_id, UpdateKind kind) noexcept {
    return slots_[(instrument_id + kKindStride * static_cast<std::uint64_t>(kind)) % kSlotCount].payload;
  }
  [[nodiscard]] Payload& get_payload(const Update& entry) noexcept {
    return get_payload(entry.instrument_id, entry.kind);
  }
  void clear() { slots_.assign(kSlotCount, {}); }

 private:
  static constexpr std::uint32_t kSlotCount = 1U << 17U;
  static constexpr std::uint32_t kKindStride = 50'065;

  struct alignas(32) Slot {  // It never straddles two cache lines.
    Payload payload;
  };

  HugePageVector<Slot> slots_;
};

// clear_history precedes the first block of either class.
class EntryEncoder {
 public:
  EntryEncoder();

  void clear_history() { history_.clear(); }
  // `entries` has 1 to kMaxBlockEntryCount entries. The result is valid until the next call.
  [[nodiscard]] std::span<const std::byte> encode_block(const TraceBuffer& entries);

 private:
  PayloadHistory history_;
  std::unique_ptr<ZSTD_CCtx_s, std::size_t (*)(ZSTD_CCtx_s*)> compressor_;
  std::vector<std::uint64_t> values_;
  std::vector<std::byte> column_bytes_;
  std::vector<std::byte> payload_;
};

class EntryDecoder {
 public:
  EntryDecoder();

  void clear_history() { history_.clear(); }
  // Fills all of `entries`. Returns false if `payload` is not the encoding of that many.
  [[nodiscard]] bool decode_block(std::span<const std::byte> payload, std::int64_t first_time_ns,
                                  const TraceBuffer& entries);

 private:
  PayloadHistory history_;
  std::unique_ptr<ZSTD_DCtx_s, std::size_t (*)(ZSTD_DCtx_s*)> decompressor_;
  std::vector<std::uint64_t> values_;
  std::vector<std::byte> column_bytes_;
};

}  // namespace furlong
