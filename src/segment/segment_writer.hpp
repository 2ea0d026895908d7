#pragma once

#include <cstdint>
#include <span>

#include "segment/segment_view.hpp"

namespace furlong {

// The one writer of a segment. It never waits, and reads nothing that a reader writes.
class SegmentWriter : public SegmentView {
 public:
  // Takes over from any earlier writer, wherever that one died. The segment then has no table until install(), and
  // get_state() is the last state that readers can have seen.
  explicit SegmentWriter(std::span<std::byte> memory);

  // Includes records that are not committed yet.
  [[nodiscard]] const StreamState& get_state() const noexcept { return state_; }
  [[nodiscard]] bool has_table() const noexcept { return has_table_; }
  // As of the last commit. `instrument_id` must be below get_state().instrument_count.
  [[nodiscard]] const InstrumentState& get_entry(std::uint32_t instrument_id) const noexcept {
    return table_[instrument_id].state;
  }

  // Replaces the table and the stream position. Readers see a gap. entries.size() is position.instrument_count.
  void install(const StreamPosition& position, std::span<const InstrumentState> entries, const ClockBound& clock_bound,
               std::uint64_t flags) noexcept;

  // The functions below need a table. Readers see their records after the next commit, which a long batch forces.

  // Gives `update`, which the caller has validated, the next sequence.
  void append_update(const Update& update, std::int64_t origin_time_ns) noexcept {
    append_record({update, state_.next_sequence, origin_time_ns});
  }
  void append_heartbeat(std::int64_t origin_time_ns) noexcept;
  void set_clock_bound(const ClockBound& clock_bound) noexcept;
  void set_flags(std::uint64_t flags) noexcept;

  // Publishes the appended records, then applies them to the table.
  void commit() noexcept;

 private:
  static constexpr std::uint64_t kPrefetchDistance = 64;

  void append_record(const Record& record) noexcept {
    const std::uint64_t position = state_.ring_position;
    __builtin_prefetch(&slots_[get_offset(position + kPrefetchDistance)], 1);
    slots_[get_offset(position)].write(position + 1, record);
    const std::uint32_t key = is_plain(record.update.kind) ? record.update.instrument_id + 1 : 0;
    store_shared(index_[get_offset(position)], get_index_lap(position) | key, std::memory_order_relaxed);
    __builtin_prefetch(&table_[record.update.instrument_id], 1);
    state_.advance(record);
    if (state_.ring_position - cursor_ >= max_batch_size_) [[unlikely]]
      commit();
  }
  void append_control(UpdateKind kind, const std::array<std::uint64_t, 3>& payload_words) noexcept;
  void interrupt_readers() noexcept;
  void apply_to_table(const Record& record) noexcept;
  void write_checkpoint() noexcept;

  StreamState state_;
  std::uint64_t cursor_ = 0;
  std::uint64_t max_batch_size_;
  std::uint64_t checkpoint_interval_;
  std::uint64_t next_checkpoint_position_ = 0;
  // The table's own view, which trails state_ until a commit.
  detail::FeedGapMark table_feed_gap_;
  std::uint64_t table_instrument_count_ = 0;
  bool has_table_ = false;
};

}  // namespace furlong
