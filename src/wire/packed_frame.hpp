#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "segment/stream_state.hpp"
#include "wire/packed/layout_selector.hpp"

// Packed frames: any updates, each frame decodable alone. A frame has a row for each update, optional zeros, a control
// byte for each update, and its RowLayout. docs/wire-format.md is the contract, and journal/packed-frames.md has the
// alternatives.
namespace furlong {

inline constexpr std::size_t kMaxFrameUpdateCount = 2048;
// A FrameDecoder can write this many records more than the frame has.
inline constexpr std::size_t kFrameSlackCount = 7;
inline constexpr std::size_t kMaxPackedUpdateSize = kMaxExtendedRowSize + 1;
inline constexpr std::size_t kMinFrameCapacity = sizeof(RowLayout) + kMaxPackedUpdateSize;  // Any update fits.

// What the times of a frame are relative to.
struct FrameTimes {
  std::int64_t origin_time_ns = 0;
  std::int64_t source_time_ns = 0;
};

// Those that this processor can run, the fastest first.
[[nodiscard]] std::span<const RowCodec* const> get_row_codecs() noexcept;

class FrameEncoder {
 public:
  explicit FrameEncoder(const RowCodec& codec = *get_row_codecs().front()) noexcept : codec_(&codec) {}

  // `frame` has at least kMinFrameCapacity bytes.
  void begin_frame(std::span<std::byte> frame, const FrameTimes& times) noexcept;
  // Both add updates until one does not fit, and return their number. An origin time becomes an offset from the
  // frame's, in units of 64 ns, rounded down and limited to the range of 32 bits.
  [[nodiscard]] std::size_t add_updates(std::span<const RecordLine> records) noexcept;
  [[nodiscard]] std::size_t add_updates(std::span<const Update> updates) noexcept;
  // Returns the frame's size: all of its capacity if should_pad, and otherwise 0 without updates.
  std::size_t finish_frame(bool should_pad) noexcept;

  [[nodiscard]] std::size_t get_update_count() const noexcept { return update_count_; }
  // False if any update fits.
  [[nodiscard]] bool is_full() const noexcept {
    return get_free_size() < kMaxPackedUpdateSize || update_count_ == kMaxFrameUpdateCount;
  }

 private:
  [[nodiscard]] std::size_t get_free_size() const noexcept {
    return frame_.size() - sizeof(RowLayout) - rows_size_ - update_count_;
  }
  template <RecordType Type, typename Record>
  std::size_t add_records(std::span<const Record> records) noexcept;
  template <typename Record>
  std::size_t append_rows(std::span<const Record> records, const EncodedRows& rows, std::size_t& misfit_count) noexcept;

  const RowCodec* codec_;
  std::span<std::byte> frame_;
  RowTimes times_{};
  std::size_t rows_size_ = 0;
  std::size_t update_count_ = 0;
  std::array<std::byte, kMaxFrameUpdateCount> controls_{};
  LayoutSelector selector_;
};

enum class [[nodiscard]] FrameStatus : std::uint8_t{
    kCompact,      // Every update is a quote, a trade or a level.
    kExtended,     // Updates can have any kind and content.
    kIdOverLimit,  // An instrument id is at least max_instruments. All updates were decoded.
    kMalformed,
};

// It only caches what it derives from the last layout.
class FrameDecoder {
 public:
  explicit FrameDecoder(const RowCodec& codec = *get_row_codecs().front()) noexcept;

  // Both decode a frame of update_count updates to the last argument, which has room for kFrameSlackCount more. They
  // read nothing outside `frame`. If times.origin_time_ns is kNoTimeNs, so is every origin time.
  FrameStatus decode_frame(std::span<const std::byte> frame, std::size_t update_count, const FrameTimes& times,
                           std::uint32_t max_instruments, TimedUpdate* records) noexcept;
  FrameStatus decode_frame(std::span<const std::byte> frame, std::size_t update_count, const FrameTimes& times,
                           std::uint32_t max_instruments, Update* updates) noexcept;
  // Of the last frame: the indexes of the only updates that can have any kind and content.
  [[nodiscard]] std::span<const std::uint16_t> get_extended_indexes() const noexcept {
    return std::span(extended_indexes_).first(extended_count_);
  }

 private:
  template <RecordType Type, typename Record>
  FrameStatus decode_records(std::span<const std::byte> frame, std::size_t update_count, const FrameTimes& base,
                             std::uint32_t max_instruments, Record* records) noexcept;
  [[nodiscard]] bool set_layout(std::span<const std::byte, sizeof(RowLayout)> bytes) noexcept;

  const RowCodec* codec_;
  RowLayout layout_{};
  DecodingConstants constants_;  // Of layout_.
  std::size_t extended_count_ = 0;
  std::array<std::uint16_t, kMaxFrameUpdateCount> extended_indexes_{};
};

}  // namespace furlong
