#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>

#include "segment/ring/ring_view.hpp"

namespace furlong {

// The one writer of a ring's slots, id index and cursor. It keeps no stream state, never waits, and loads
// nothing that a reader stores.
//
// Invariant:
// - get_cursor() <= get_position() <= get_cursor() + get_max_batch_size().
// - Each position below get_position() was stored, in increasing order. A reader that polls its slot can see it
//   before the commit.
// - The shared cursor is get_cursor(). The index has the keys of each line of kKeysPerIndexLine positions below it.
// - A store fence precedes each lap, as Slot requires.
class RingWriter : public RingView {
 public:
  static constexpr std::uint64_t kMaxBatchSize = 128;
  // get_staged_records() covers this many records before the cursor.
  static constexpr std::uint64_t kMaxLag = 128;
  // From a get_key function: the run ends before this update.
  static constexpr std::uint32_t kEndOfRun = UINT32_MAX;

  // Continues at `position`. An earlier writer has stored the slots from the shared cursor to there, and they get
  // kBroadcastKey. The first record must be passed to prepare_rewrite.
  RingWriter(const RingMemory& memory, std::uint64_t position) noexcept
      : RingView(memory),
        position_(position),
        cursor_(position),
        max_batch_size_(std::min(kMaxBatchSize, memory.slot_count / 4)) {
    write_index_lines(load_cursor(), position);
  }

  [[nodiscard]] std::uint64_t get_position() const noexcept { return position_; }
  [[nodiscard]] std::uint64_t get_cursor() const noexcept { return cursor_; }
  [[nodiscard]] std::uint64_t get_max_batch_size() const noexcept { return max_batch_size_; }
  // If so, the caller must commit before it appends.
  [[nodiscard]] bool is_batch_full() const noexcept { return position_ - cursor_ == max_batch_size_; }

  // Private copies of the records from `begin` on, up to `end` or to where the copies wrap. The slots bypass the cache,
  // so reading those back would be a cache miss each.
  [[nodiscard]] std::span<const RecordLine> get_staged_records(std::uint64_t begin, std::uint64_t end) const noexcept {
    return {&staged_[begin % kStagedCount], std::min(end - begin, kStagedCount - begin % kStagedCount)};
  }
  [[nodiscard]] const RecordLine& get_staged_record(std::uint64_t position) const noexcept {
    return staged_[position % kStagedCount];
  }
  [[nodiscard]] std::uint32_t get_staged_key(std::uint64_t position) const noexcept {
    return staged_keys_[position % kStagedCount];
  }

  // Precedes append_record, with the same arguments, in a slot that a dead writer may have begun.
  void prepare_rewrite(const Update& update, std::uint64_t sequence, std::int64_t origin_time_ns) noexcept {
    open_slot().prepare_rewrite(get_slot_lap(position_), pack_record(update, sequence, origin_time_ns));
  }

  [[gnu::flatten]] void append_record(const Update& update, std::uint64_t sequence, std::int64_t origin_time_ns,
                                      std::uint32_t key) noexcept {
    const std::uint64_t position = position_;
    WordLine<kPortableWidth> record = pack_record(update, sequence, origin_time_ns);
    open_slot().write(position, get_slot_lap(position), record);
    record.store<kWordsPerLine>(&staged_[position % kStagedCount]);
    staged_keys_[position % kStagedCount] = key;
    position_ = position + 1;
  }

  // For a record whose slot another writer of this ring has stored, and fenced.
  void adopt_record(const Record& record, std::uint32_t key) noexcept {
    WordLine<kPortableWidth>::load<sizeof(Record) / 8>(&record).store<kWordsPerLine>(
        &staged_[position_ % kStagedCount]);
    staged_keys_[position_++ % kStagedCount] = key;
  }

  struct Run {
    std::uint64_t count;
    std::uint64_t partial_count;  // Of the updates that continue their message.
  };
  // adopt_record for the leading updates with ids below instrument_count, whose key is the id plus one. `records` has
  // at most get_max_run_size(). Call it through call_with_widest_vectors.
  template <std::size_t Width, typename RecordType>
  Run adopt_run(std::span<const RecordType> records, std::uint64_t instrument_count) noexcept {
    static_assert(sizeof(RecordType) == sizeof(RecordLine));
    RecordLine* const staged = &staged_[position_ % kStagedCount];
    std::uint32_t* const keys = &staged_keys_[position_ % kStagedCount];
    Run run{};
    for (const RecordType& record : records) {
      const Update& update = record.update;
      if (is_control(update.kind) || update.instrument_id >= instrument_count) [[unlikely]]
        break;
      run.partial_count += continues_message(update) ? 1 : 0;
      keys[run.count] = update.instrument_id + 1;
      WordLine<Width>::template load<kWordsPerLine>(&record).template store<kWordsPerLine>(&staged[run.count++]);
    }
    position_ += run.count;
    return run;
  }

  // The most updates that the next append_run can take: it stays within the batch, the lap and the staged copies.
  [[nodiscard]] std::uint64_t get_max_run_size() const noexcept {
    return std::min({cursor_ + max_batch_size_ - position_, ring_.slot_count - get_offset(position_),
                     kStagedCount - position_ % kStagedCount});
  }
  // Appends get_update(index), a struct like TimedUpdate, with first_sequence + index and get_key(index, update), for
  // each index below max_count, which is at most get_max_run_size(). Returns their number. Call it through
  // call_with_widest_vectors.
  template <std::size_t Width, typename GetUpdate, typename GetKey>
  std::uint64_t append_run(std::uint64_t max_count, std::uint64_t first_sequence, GetUpdate get_update,
                           GetKey get_key) noexcept {
    // Local copies stay in registers across the stores.
    const std::uint64_t position = position_;
    Slot* const slots = &open_slot();
    RecordLine* const staged = &staged_[position % kStagedCount];
    std::uint32_t* const keys = &staged_keys_[position % kStagedCount];
    const Slot::Lap lap = get_slot_lap(position);
    WordLine<Width> sequence = pack_numbers<Width>(first_sequence, 0);
    std::uint64_t count = 0;
    for (; count != max_count; ++count) {
      const auto& timed = get_update(count);
      const std::uint32_t key = get_key(count, timed.update);
      if (key == kEndOfRun) [[unlikely]]
        break;
      WordLine<Width> record = WordLine<Width>::template load<sizeof(Update) / 8>(&timed.update) |
                               (pack_numbers<Width>(0, timed.origin_time_ns) | sequence);
      slots[count].write(position + count, lap, record);
      record.template store<kWordsPerLine>(&staged[count]);
      keys[count] = key;
      sequence += pack_numbers<Width>(1, 0);
    }
    position_ = position + count;
    return count;
  }

#if defined(FURLONG_HAS_LINE_GROUPS)
  // append_run for whole groups of plain updates with ids below instrument_count, whose key is the id plus one. It also
  // stops at a group in which a word has its top bit.
  template <typename GetUpdate>
  [[FURLONG_AVX512]] Run append_groups(std::uint64_t max_count, std::uint64_t first_sequence,
                                       std::uint64_t instrument_count, GetUpdate get_update) noexcept {
    using Keys [[gnu::vector_size(32), gnu::may_alias, gnu::aligned(4)]] = std::uint32_t;
    constexpr std::uint8_t kSequenceLane = 1U << offsetof(Record, sequence) / 8;
    constexpr std::uint8_t kOriginLane = 1U << offsetof(Record, origin_time_ns) / 8;
    const std::uint64_t position = position_;
    Slot* const slots = &open_slot();
    RecordLine* const staged = &staged_[position % kStagedCount];
    std::uint32_t* const keys = &staged_keys_[position % kStagedCount];
    const Slot::Lap lap = get_slot_lap(position);
    WordOctet sequence = broadcast_word(first_sequence, kSequenceLane);
    std::uint64_t count = 0;
    std::uint64_t partial_count = 0;
    for (LineGroup group; max_count - count >= kGroupSize; count += kGroupSize) {
#pragma GCC unroll 8
      for (std::size_t index = 0; index < kGroupSize; ++index) {
        const auto& timed = get_update(count + index);
        group.lines[index] =
            load_lanes(sequence | broadcast_word(timed.origin_time_ns, kOriginLane), kSequenceLane - 1, &timed.update);
        sequence += broadcast_word(1, kSequenceLane);
      }
      const HeaderColumns headers(group.get_column<0>());
      if (get_top_bits(group.merge_lines()) != 0 || !headers.are_plain(instrument_count)) [[unlikely]]
        break;
      Slot::write_group(slots + count, position + count, lap, group);
      group.store_lines(staged + count);
      *reinterpret_cast<Keys*>(keys + count) = __builtin_convertvector(headers.instrument_ids, Keys) + 1;
      partial_count += std::popcount(find_nonzero_lanes(headers.feed_steps));
    }
    position_ = position + count;
    return {count, partial_count};
  }
#endif

  // Stores the index lines that are now complete, and the cursor. It also repairs a damaged cursor.
  void commit() noexcept {
    write_index_lines(cursor_, position_);
    cursor_ = position_;
    store_shared(*ring_.cursor, cursor_, std::memory_order_relaxed);
  }

 private:
  static constexpr std::uint64_t kStagedCount = kMaxBatchSize + kMaxLag;

  template <std::size_t Width>
  [[nodiscard]] static WordLine<Width> pack_numbers(std::uint64_t sequence, std::int64_t origin_time_ns) noexcept {
    return WordLine<Width>::make({0, 0, 0, 0, 0, sequence, static_cast<std::uint64_t>(origin_time_ns), 0});
  }
  // Loads each word by itself. A load that spans two recent stores, as in a copy of a temporary, waits until every
  // earlier store has left the store buffer, those of the slots included.
  [[nodiscard]] static WordLine<kPortableWidth> pack_record(const Update& update, std::uint64_t sequence,
                                                            std::int64_t origin_time_ns) noexcept {
    const auto get_word = [&](std::size_t index) { return read_word(&update, index); };
    return WordLine<kPortableWidth>::make({get_word(0), get_word(1), get_word(2), get_word(3), get_word(4), sequence,
                                           static_cast<std::uint64_t>(origin_time_ns), 0});
  }

  // The slot for the next record. Every store to it must follow this call.
  [[nodiscard]] Slot& open_slot() noexcept {
    const std::uint64_t offset = get_offset(position_);
    if (offset == 0) [[unlikely]]
      fence_streamed();  // Pairs with the first load and with the fence in Slot::read.
    return ring_.slots[offset];
  }

  // Writes the lines that the positions [begin, end) complete.
  void write_index_lines(std::uint64_t begin, std::uint64_t end) noexcept {
    for (std::uint64_t line = begin / kKeysPerIndexLine; line < end / kKeysPerIndexLine; ++line) {
      const std::uint64_t position = line * kKeysPerIndexLine;
      const auto keys = std::as_bytes(std::span(&staged_keys_[position % kStagedCount], kKeysPerIndexLine));
      std::uint64_t* const words = get_index_words(position);
      const std::uint64_t laps = get_index_laps(position);
      for (std::size_t index = 0; index < kKeysPerIndexLine / 4; ++index) {
        WordPair entries = read_unaligned<WordPair>(keys, index * sizeof(WordPair)) | laps;
        toggle_index_parity<kPortableWidth>(entries);
        stream_shared_vector(words + 2 * index, entries);
      }
    }
  }

  std::array<RecordLine, kStagedCount> staged_{};
  alignas(64) std::array<std::uint32_t, kStagedCount> staged_keys_{};
  std::uint64_t position_;
  std::uint64_t cursor_;
  std::uint64_t max_batch_size_;
};

}  // namespace furlong
