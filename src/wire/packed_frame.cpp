#include "wire/packed_frame.hpp"

#include <algorithm>
#include <bit>
#include <cstring>
#include <numeric>
#include <utility>

#include "core/unaligned.hpp"
#include "wire/packed/row_constants.hpp"
#include "wire/packed/row_kernel.hpp"

namespace furlong {
namespace {

static_assert(sizeof(Update) == kPlainRecordSize && sizeof(RecordLine) == kEncodedTimedRecordSize &&
              sizeof(TimedUpdate) == kDecodedTimedRecordSize);
static_assert(offsetof(Record, origin_time_ns) == kEncodedOriginTimeOffset &&
              offsetof(TimedUpdate, origin_time_ns) == sizeof(Update));
static_assert(kAbsentPrice == kNoPrice && kPartialStep == 1 &&
              kDefaultKindAndFlags == (static_cast<unsigned>(UpdateKind::kQuote) | kEndOfEventFlag << 8U));
static_assert(UpdateKind::kBidLevel == UpdateKind{9} && UpdateKind::kAskLevel == UpdateKind{10} &&
              kRefreshInEventFlag == 0x10);

constexpr std::size_t kExtendedPrefixSize = 3;
constexpr std::uint64_t kExtendedFlag = 1U << kExtendedControlBit;

template <typename Record>
auto& get_update(Record& record) noexcept {
  if constexpr (std::is_same_v<const Record, const Update>) {
    return record;
  } else {
    return record.update;
  }
}

// Six words without their leading zero bytes: the differences of the origin offset and of the source time, bytes 0 to 7
// of the update, and its payload. The prefix has their sizes, in 4 bits each.
class ExtendedRow {
 public:
  ExtendedRow(const Update& update, std::uint64_t origin_difference, std::uint64_t time_difference_ns) noexcept
      : words_{origin_difference,
               time_difference_ns << 1U ^ -(time_difference_ns >> 63U),
               read_unaligned<std::uint64_t>(std::as_bytes(std::span(&update, 1))),
               update.payload_words[0],
               update.payload_words[1],
               update.payload_words[2]} {
    for (std::size_t index = 0; index < words_.size(); ++index) {
      const std::size_t word_size = (std::bit_width(words_[index]) + 7) / 8;
      prefix_ |= word_size << 4 * index;
      size_ += word_size;
    }
  }

  [[nodiscard]] std::size_t get_size() const noexcept { return size_; }
  // It writes up to 8 bytes beyond the row.
  void write_to(std::byte* row) const noexcept {
    std::memcpy(row, &prefix_, sizeof(prefix_));
    row += kExtendedPrefixSize;
    for (std::size_t index = 0; index < words_.size(); row += prefix_ >> 4 * index++ & 15U)
      std::memcpy(row, &words_[index], 8);
  }

 private:
  std::array<std::uint64_t, 6> words_;
  std::uint64_t prefix_ = 0;
  std::size_t size_ = kExtendedPrefixSize;
};

// Sets all of `update` but its source time. `row` has `size` bytes and at least 8 more. False if the sizes disagree.
bool decode_extended_row(std::span<const std::byte> row, std::size_t size, Update& update) noexcept {
  const std::size_t prefix = read_unaligned<std::uint32_t>(row);
  std::array<std::size_t, 6> sizes{};
  for (std::size_t index = 0; index < sizes.size(); ++index) sizes[index] = prefix >> 4 * index & 15U;
  if (sizes[0] > 4 || std::ranges::max(sizes) > 8 ||
      std::reduce(sizes.begin(), sizes.end(), kExtendedPrefixSize) != size)
    return false;
  std::size_t offset = kExtendedPrefixSize + sizes[0] + sizes[1];
  const auto read_word = [&](std::size_t word_size) {
    return read_unaligned<std::uint64_t>(row, std::exchange(offset, offset + word_size)) &
           ~(~std::uint64_t{0} << 4 * word_size << 4 * word_size);
  };
  const std::uint64_t header = read_word(sizes[2]);
  std::memcpy(static_cast<void*>(&update), &header, sizeof(header));
  for (std::size_t index = 0; index < 3; ++index) update.payload_words[index] = read_word(sizes[3 + index]);
  return true;
}

// One update takes less time without the set-up of vectors.
const RowCodec& select_codec(const RowCodec* codec, std::size_t update_count) noexcept {
  return update_count == 1 ? kPortableRowCodec : *codec;
}

}  // namespace

std::span<const RowCodec* const> get_row_codecs() noexcept {
#if defined(__x86_64__)
  static constexpr std::array kCodecs{&kAvx512RowCodec, &kAvx2RowCodec, &kPortableRowCodec};
  static const std::size_t supported_count = [] {
    __builtin_cpu_init();
    if (!__builtin_cpu_supports("avx2")) return 1;
    // VBMI2 excludes the early processors whose clock rate drops with 512-bit instructions.
    return __builtin_cpu_supports("avx512dq") && __builtin_cpu_supports("avx512vl") &&
                   __builtin_cpu_supports("avx512vbmi2")
               ? 3
               : 2;
  }();
  return std::span(kCodecs).last(supported_count);
#else
  static constexpr std::array kCodecs{&kPortableRowCodec};
  return kCodecs;
#endif
}

void FrameEncoder::begin_frame(std::span<std::byte> frame, const FrameTimes& times) noexcept {
  selector_.update_layout();
  frame_ = frame;
  times_ = {static_cast<std::uint64_t>(times.origin_time_ns), 0, static_cast<std::uint64_t>(times.source_time_ns)};
  rows_size_ = update_count_ = 0;
}

std::size_t FrameEncoder::add_updates(std::span<const RecordLine> records) noexcept {
  return add_records<RecordType::kTimed>(records);
}

std::size_t FrameEncoder::add_updates(std::span<const Update> updates) noexcept {
  return add_records<RecordType::kPlain>(updates);
}

template <RecordType Type, typename Record>
std::size_t FrameEncoder::add_records(std::span<const Record> records) noexcept {
  records = records.first(std::min(records.size(), kMaxFrameUpdateCount - update_count_));
  EncodedRows rows;
  std::size_t added_count = 0;
  while (added_count != records.size()) {
    // Rows that do not fit are encoded again for the next frame, so the last block is as long as typical rows need.
    const std::size_t block_size =
        std::min({records.size() - added_count, kRowBlockSize, get_free_size() / 64 * 8 + 8});
    const std::span<const Record> block = records.subspan(added_count, block_size);
    select_codec(codec_, block_size)
        .encode_rows(selector_.get_constants(), Type, block.data(), block.size(), times_, rows);
    std::size_t misfit_count = 0;
    const std::size_t count = append_rows(block, rows, misfit_count);
    const auto get_times_before = [&](std::size_t index) {
      return index == 0 ? times_
                        : RowTimes{times_.base_origin_time_ns, rows.descriptors[index - 1] >> 32U,
                                   static_cast<std::uint64_t>(get_update(block[index - 1]).source_time_ns)};
    };
    for (std::size_t index = 0; (index = selector_.get_skip_count()) < count;) {
      selector_.add_sample(Type, reinterpret_cast<const std::byte*>(&block[index]), get_times_before(index));
    }
    selector_.on_updates(count, misfit_count);
    times_ = get_times_before(count);
    added_count += count;
    if (count != block_size) break;
  }
  return added_count;
}

template <typename Record>
std::size_t FrameEncoder::append_rows(std::span<const Record> records, const EncodedRows& rows,
                                      std::size_t& misfit_count) noexcept {
  // Local copies stay in registers across the stores.
  std::byte* const first_row = frame_.data();
  std::byte* const controls = controls_.data() + update_count_;
  std::size_t offset = rows_size_;
  const std::size_t end_offset = offset + get_free_size();
  std::size_t index = 0;
  for (; index != records.size(); ++index) {
    const std::uint64_t descriptor = rows.descriptors[index];
    if ((descriptor & kExtendedFlag) == 0) [[likely]] {
      const std::size_t size = descriptor >> 8U & 0xFFU;
      if (offset + size + index >= end_offset) break;
      for (std::size_t word = 0; word < 3; ++word)
        std::memcpy(first_row + offset + 8 * word, &rows.words[word][index], 8);
      controls[index] = static_cast<std::byte>(descriptor);
      offset += size;
      continue;
    }
    const Update& update = get_update(records[index]);
    const std::uint64_t previous_offset = index == 0 ? times_.origin_offset : rows.descriptors[index - 1] >> 32U;
    const ExtendedRow row(update, ((descriptor >> 32U) - previous_offset) & kMaxOriginOffset, rows.words[0][index]);
    if (offset + row.get_size() + index >= end_offset) break;
    row.write_to(first_row + offset);
    controls[index] = static_cast<std::byte>(kExtendedFlag | row.get_size());
    offset += row.get_size();
    misfit_count +=
        update.kind == UpdateKind::kQuote || update.kind == UpdateKind::kTrade || is_level_kind(update.kind) ? 1 : 0;
  }
  rows_size_ = offset;
  update_count_ += index;
  return index;
}

std::size_t FrameEncoder::finish_frame(bool should_pad) noexcept {
  if (update_count_ == 0 && !should_pad) return 0;
  std::byte* end = frame_.data() + rows_size_;
  if (should_pad) end = std::fill_n(end, get_free_size(), std::byte{});
  end = std::copy_n(controls_.begin(), update_count_, end);
  std::memcpy(end, &selector_.get_layout(), sizeof(RowLayout));
  return static_cast<std::size_t>(end - frame_.data()) + sizeof(RowLayout);
}

FrameDecoder::FrameDecoder(const RowCodec& codec) noexcept
    : codec_(&codec), constants_(compute_decoding_constants(layout_)) {}

inline bool FrameDecoder::set_layout(std::span<const std::byte, sizeof(RowLayout)> bytes) noexcept {
  if (std::memcmp(bytes.data(), &layout_, sizeof(layout_)) == 0) [[likely]]
    return true;
  const auto layout = read_unaligned<RowLayout>(bytes);
  if (!is_valid_layout(layout)) return false;
  layout_ = layout;
  constants_ = compute_decoding_constants(layout);
  return true;
}

template <RecordType Type, typename Record>
FrameStatus FrameDecoder::decode_records(std::span<const std::byte> frame, std::size_t update_count,
                                         const FrameTimes& base, std::uint32_t max_instruments,
                                         Record* records) noexcept {
  extended_count_ = 0;
  if (update_count == 0) return FrameStatus::kCompact;
  if (update_count > kMaxFrameUpdateCount || frame.size() < update_count + sizeof(RowLayout) ||
      !set_layout(frame.last<sizeof(RowLayout)>())) {
    return FrameStatus::kMalformed;
  }
  const std::size_t rows_size = frame.size() - sizeof(RowLayout) - update_count;
  const std::uint64_t max_id = max_instruments - std::uint64_t{1};
  RowTimes times{static_cast<std::uint64_t>(base.origin_time_ns), 0, static_cast<std::uint64_t>(base.source_time_ns)};
  const RowCodec& codec = select_codec(codec_, update_count);
  DecodedRows rows;
  rows.end_offset = rows.excess_ids = 0;
  for (std::size_t first = 0; first < update_count; first += kRowBlockSize) {
    const std::size_t count = std::min(update_count - first, kRowBlockSize);
    if (!codec.decode_rows(constants_, Type, frame.data(), rows_size, first, count, max_id, times, rows,
                           records + first))
      return FrameStatus::kMalformed;
    const std::span<const std::byte> controls = frame.subspan(rows_size + first);
    std::uint64_t extended_bits = 0;
    for (std::size_t index = 0; index < count; index += 8) {  // The product gathers each byte's top bit.
      extended_bits |=
          (read_unaligned<std::uint64_t>(controls, index) & 0x8080'8080'8080'8080) * 0x0002'0408'1020'4081 >>
          56U << index;
    }
    for (extended_bits &= ~std::uint64_t{0} >> (64 - count); extended_bits != 0; extended_bits &= extended_bits - 1) {
      const auto index = static_cast<std::size_t>(std::countr_zero(extended_bits));
      Update& update = get_update(records[first + index]);
      const std::size_t size = std::to_integer<std::size_t>(controls[index]) - kExtendedFlag;
      if (!decode_extended_row(frame.subspan(rows.offsets[index]), size, update)) return FrameStatus::kMalformed;
      rows.excess_ids |= max_id - update.instrument_id;
      extended_indexes_[extended_count_++] = static_cast<std::uint16_t>(first + index);
    }
  }
  if (rows.excess_ids >> 63U != 0) return FrameStatus::kIdOverLimit;
  return extended_count_ != 0 ? FrameStatus::kExtended : FrameStatus::kCompact;
}

FrameStatus FrameDecoder::decode_frame(std::span<const std::byte> frame, std::size_t update_count,
                                       const FrameTimes& times, std::uint32_t max_instruments,
                                       TimedUpdate* records) noexcept {
  const FrameStatus status = decode_records<RecordType::kTimed>(frame, update_count, times, max_instruments, records);
  if (times.origin_time_ns == kNoTimeNs && status != FrameStatus::kMalformed) [[unlikely]] {
    for (TimedUpdate& record : std::span(records, update_count)) record.origin_time_ns = kNoTimeNs;
  }
  return status;
}

FrameStatus FrameDecoder::decode_frame(std::span<const std::byte> frame, std::size_t update_count,
                                       const FrameTimes& times, std::uint32_t max_instruments,
                                       Update* updates) noexcept {
  return decode_records<RecordType::kPlain>(frame, update_count, times, max_instruments, updates);
}

}  // namespace furlong
