#pragma once

#include <cstdint>
#include <optional>

#include "client/instrument_table.hpp"
#include "segment/segment_view.hpp"

namespace furlong {

// Delivers the ring's updates between SubscriberOptions::start_after and the subscriber's first snapshot.
//
// Invariant: every subscribed update after start_after and up to position_ has been delivered once. When reading ends,
// position_ is the snapshot's, or one gap has reported the rest. The snapshot already includes these updates, so they
// change no state, and none is fresh.
class HistoryReader {
 public:
  HistoryReader(const ReaderPosition& start_after, const InstrumentTable& table) noexcept
      : table_(table), position_(start_after), stage_(start_after.epoch != Epoch{} ? Stage::kWaiting : Stage::kDone) {}

  // True if a snapshot of `view` could precede start_after, and so repeat updates.
  [[nodiscard]] bool is_ahead_of(const SegmentView& view) const noexcept;
  // Empty once the history has ended.
  [[nodiscard]] std::optional<ReaderPosition> find_position() const noexcept {
    return stage_ != Stage::kDone ? std::optional(position_) : std::nullopt;
  }
  // Follows each snapshot, which is as of `state`. False unless it is the first one after start_after.
  [[nodiscard]] bool start_reading(const SegmentView& view, const StreamState& state) noexcept;
  [[nodiscard]] bool is_reading() const noexcept { return stage_ == Stage::kReading; }
  // Returns kPastUpdate or kGap, and describes it in `batch`. kDone ends the poll or, unless is_reading, the history.
  [[nodiscard]] detail::PollStep read_next(detail::PollBatch& batch) noexcept;

 private:
  static constexpr std::uint64_t kRecordsPerPoll = 256;

  enum class Stage : std::uint8_t { kWaiting, kReading, kDone };

  [[nodiscard]] std::optional<GapCause> find_start() noexcept;
  [[nodiscard]] std::uint32_t find_handle(const Update& update) const noexcept;
  [[nodiscard]] bool is_event_end(const Update& update) const noexcept;
  [[nodiscard]] detail::PollStep report_rest(GapCause cause, detail::PollBatch& batch) noexcept;

  const InstrumentTable& table_;  // NOLINT(cppcoreguidelines-avoid-const-or-ref-data-members)
  ReaderPosition position_;
  Stage stage_;
  SegmentView view_;
  StreamState end_;  // Of the snapshot.
  std::optional<GapCause> gap_cause_;
  std::uint64_t ring_position_ = 0;
  std::uint64_t poll_record_count_ = 0;
};

}  // namespace furlong
