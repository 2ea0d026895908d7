#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "client/instrument_table.hpp"
#include "client/recording_replay.hpp"
#include "furlong/subscriber.hpp"
#include "segment/segment_view.hpp"

namespace furlong {

// Delivers the updates between SubscriberOptions::start_after and the subscriber's first snapshot: those of the
// recording, if there is one, and then those of the ring.
//
// Invariant: every subscribed update after start_after and up to position_ has been delivered once. When reading ends,
// position_ is the snapshot's, or one gap has reported the rest. The snapshot already includes these updates, so they
// change no state, and none is fresh.
class HistoryReader {
 public:
  // Throws std::runtime_error if it cannot open options.recording.
  HistoryReader(const SubscriberOptions& options, const ReaderPosition& start_after, InstrumentTable& table);

  // No snapshot may be taken meanwhile.
  [[nodiscard]] bool is_replaying() const noexcept { return stage_ == Stage::kReplaying; }
  // As read_next, for the recording. The replay ends when the ring of `view` continues it, or cannot be expected to.
  [[nodiscard]] detail::PollStep replay_next(const SegmentView& view, detail::PollBatch& batch,
                                             std::int64_t now_ns) noexcept;

  // True if a snapshot of `view` could precede start_after, and so repeat updates.
  [[nodiscard]] bool is_ahead_of(const SegmentView& view, bool accepts_lower_epoch) const noexcept;
  // Whether the next poll can deliver more of it, without waiting for the recorder or the host.
  [[nodiscard]] bool has_backlog() const noexcept { return is_reading() || (is_replaying() && !is_at_recording_end_); }
  // Empty once the history has ended.
  [[nodiscard]] std::optional<ReaderPosition> find_position() const noexcept {
    if (stage_ == Stage::kReplaying) return replay_->get_position();
    return stage_ != Stage::kDone ? std::optional(position_) : std::nullopt;
  }
  // Follows each snapshot, which is as of `state`. False unless it is the first one after start_after.
  [[nodiscard]] bool start_reading(const SegmentView& view, const StreamState& state) noexcept;
  [[nodiscard]] bool is_reading() const noexcept { return stage_ == Stage::kReading; }
  // Returns kPastUpdate or kGap, and describes it in `batch`. kDone ends the poll or, unless is_reading, the history.
  [[nodiscard]] detail::PollStep read_next(detail::PollBatch& batch) noexcept;

 private:
  static constexpr std::uint64_t kRecordsPerPoll = 256;
  // From the first time that the recording ends before the ring begins. A supervised recorder restarts within it.
  static constexpr std::int64_t kJoinTimeoutNs = 2 * kSecondNs;

  enum class Stage : std::uint8_t { kReplaying, kWaiting, kReading, kDone };

  [[nodiscard]] bool is_position_continued() const noexcept;
  [[nodiscard]] std::optional<GapCause> find_start() noexcept;
  [[nodiscard]] std::uint32_t find_handle(const Update& update) const noexcept;
  [[nodiscard]] bool is_event_end(const Update& update) const noexcept;
  [[nodiscard]] detail::PollStep report_rest(GapCause cause, detail::PollBatch& batch) noexcept;

  InstrumentTable& table_;  // NOLINT(cppcoreguidelines-avoid-const-or-ref-data-members)
  std::unique_ptr<RecordingReplay> replay_;
  bool is_at_recording_end_ = false;
  std::optional<std::int64_t> join_deadline_ns_;
  ReaderPosition position_;
  Stage stage_;
  SegmentView view_;
  StreamState end_;  // Of the snapshot.
  std::optional<GapCause> gap_cause_;
  std::uint64_t ring_position_ = 0;
  std::uint64_t poll_record_count_ = 0;
};

}  // namespace furlong
