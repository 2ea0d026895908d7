#include "client/recording_replay.hpp"

#include <algorithm>
#include <tuple>
#include <utility>
#include <vector>

#include "feed/files/recording_cursor.hpp"
#include "furlong/recording.hpp"

namespace furlong {
namespace {

constexpr std::uint32_t kNone = InstrumentTable::kNone;

// Follows the recorder's position through the entries, and compares it with the subscriber's. Entries count only while
// the two are joined, so a missing part, an overlap and a start inside a hole all take the same path.
class FileReplay final : public RecordingReplay {
 public:
  FileReplay(const std::string& path, const std::string& stream, const ReaderPosition& start_after,
             std::optional<std::int64_t> start_time_ns)
      : cursor_(path, stream, start_after, start_time_ns),
        start_time_ns_(start_time_ns),
        is_started_(start_after.epoch != Epoch{}),
        queued_position_(start_after),
        position_(start_after) {}

  Result read_next(InstrumentTable& table, detail::PollBatch& batch) noexcept override {
    while (next_index_ + (is_event_open_ ? 1 : 0) >= events_.size()) {
      if (std::exchange(has_read_in_poll_, true)) return end_poll(Result::kYield);
      if (!read_block(table) && events_.empty()) return end_poll(Result::kAtEnd);
    }
    const Event& event = events_[next_index_];
    const bool is_gap = event.handle == kNone;
    if (!is_gap && std::exchange(poll_epoch_, event.position.epoch) != event.position.epoch)
      return end_poll(Result::kYield);
    ++next_index_;
    position_ = event.position;
    if (is_gap) {
      batch.gap = event.gap;
      return Result::kGap;
    }
    batch.past_update = event.update;
    batch.past_delivery = {position_.epoch, position_.sequence, {event.handle},
                           kNeverFreshNs,   batch.clock,        event.is_event_end};
    return Result::kUpdate;
  }

  [[nodiscard]] ReaderPosition get_position() const noexcept override {
    return next_index_ == events_.size() ? queued_position_ : position_;
  }

 private:
  struct Event {
    ReaderPosition position;       // After it.
    std::uint32_t handle = kNone;  // kNone for a gap.
    bool is_event_end = false;
    Update update;
    Gap gap;
  };

  Result end_poll(Result result) noexcept {
    has_read_in_poll_ = false;
    return result;
  }

  // False at the end of the recording.
  bool read_block(InstrumentTable& table) {
    position_ = get_position();
    events_.erase(events_.begin(), events_.begin() + static_cast<std::ptrdiff_t>(std::exchange(next_index_, 0)));
    const TraceBuffer entries = cursor_.read_entries();
    if (entries.size() == 0) {
      is_event_open_ = false;
      if (!is_started_ && recorded_.epoch != Epoch{} && !snapshot_position_) start_at_recorded_position();
      return false;
    }
    for (std::size_t index = 0; index < entries.size(); ++index) {
      if (!is_started_ && has_reached_start(entries.times_ns[index])) [[unlikely]]
        start_at_recorded_position();
      read_entry(entries.updates[index], table);
    }
    if (is_joined_) queued_position_ = recorded_;
    return true;
  }

  [[nodiscard]] bool has_reached_start(std::int64_t time_ns) const noexcept {
    return start_time_ns_ ? add_times(cursor_.get_base_time_ns(), time_ns) >= *start_time_ns_
                          : recorded_.epoch != Epoch{} || cursor_.has_skipped_parts();
  }

  void start_at_recorded_position() noexcept {
    is_started_ = is_joined_ = true;
    position_ = queued_position_ = recorded_;
  }

  void read_entry(const Update& entry, InstrumentTable& table) {
    if (entry.kind == kPositionMarker) {
      if ((entry.flags & kEndOfEventFlag) != 0) close_event();
      return skip_to(get_marker_position(entry));
    }
    if (is_marker(entry.kind)) [[unlikely]]
      return read_marker(entry);
    if (entry.kind == UpdateKind::kDefinition) [[unlikely]] {
      handles_.resize(std::max<std::size_t>(handles_.size(), entry.instrument_id + 1), kNone);
      handles_[entry.instrument_id] = table.resolve_symbol(entry.symbol);
    }
    if (snapshot_position_) return;
    const bool is_new = is_joined_;
    skip_to({recorded_.epoch, recorded_.sequence + 1});
    if (!is_new) return;
    if (entry.kind == UpdateKind::kFeedGap) [[unlikely]]
      return queue_gap({GapCause::kFeedGap, recorded_.epoch, recorded_.sequence, recorded_.sequence, entry.feed_gap},
                       recorded_);
    const std::uint32_t handle = entry.instrument_id < handles_.size() ? handles_[entry.instrument_id] : kNone;
    if (handle != kNone && (entry.kind == UpdateKind::kTrade || !cursor_.has_only_trades())) {
      events_.push_back({recorded_, handle, false, entry});
      is_event_open_ = true;
    }
    if (is_event_open_ && !detail::continues_event(entry)) close_event();
  }

  void read_marker(const Update& marker) {
    if (marker.kind == kSnapshotBeginMarker) {
      snapshot_position_ = get_marker_position(marker);
      handles_.clear();
    } else if (marker.kind == kSnapshotEndMarker && snapshot_position_) {
      const GapCause cause = find_gap_cause(marker).value_or(GapCause::kHostRecovery);
      jump_to(*std::exchange(snapshot_position_, std::nullopt), cause);
    } else if (marker.kind == kLiveMarker) {
      close_event();  // A recorder is stale until the end of a paused event, which no entry need have.
    }
  }

  void close_event() noexcept {
    if (std::exchange(is_event_open_, false)) events_.back().is_event_end = true;
  }

  void queue_gap(const Gap& gap, const ReaderPosition& position) {
    is_event_open_ = false;
    events_.push_back({.position = position, .gap = gap});
    queued_position_ = position;
  }

  // The recorder has missed nothing between its last position and `next`. A later epoch continues the sequences.
  void skip_to(const ReaderPosition& next) {
    const ReaderPosition previous = std::exchange(recorded_, next);
    if (is_joined_ || !is_started_) [[likely]]
      return;
    const ReaderPosition& own = queued_position_;
    if (next.epoch < own.epoch) return;
    if (previous.sequence <= own.sequence && (previous.epoch == own.epoch || next.epoch == own.epoch)) {
      is_joined_ = next.sequence >= own.sequence;
      // The subscriber's host had more of the old epoch than the recorder's, and nothing here compares the two.
      if (!is_joined_ && next.epoch != own.epoch)
        queue_gap({GapCause::kEpochChange, own.epoch, own.sequence + 1, kUnknownSequence}, {next.epoch, own.sequence});
      return;
    }
    join_after_hole(GapCause::kHostRecovery);
  }

  // A snapshot: the recording lacks whatever is between the last position and `next`.
  void jump_to(const ReaderPosition& next, GapCause cause) {
    const bool was_joined = std::exchange(is_joined_, false);
    if (was_joined) queued_position_ = recorded_;
    recorded_ = next;
    if (!is_started_) return;
    const ReaderPosition& own = queued_position_;
    is_joined_ = next == own;
    const bool is_behind =
        next.epoch == own.epoch ? next.sequence < own.sequence : next.epoch < own.epoch && !was_joined;
    if (!is_joined_ && !is_behind) join_after_hole(cause);
  }

  void join_after_hole(GapCause cause) {
    is_joined_ = true;
    // With a start time before the recording's first entry, the hole reaches back to the start of the epoch.
    const ReaderPosition own =
        queued_position_.epoch != Epoch{} ? queued_position_ : ReaderPosition{recorded_.epoch, 0};
    if (own == recorded_) return;
    if (own.epoch != recorded_.epoch)
      return queue_gap({GapCause::kEpochChange, own.epoch, own.sequence + 1, kUnknownSequence}, recorded_);
    const bool has_range = cause != GapCause::kEpochChange && cause != GapCause::kFeedGap;
    queue_gap({has_range ? cause : GapCause::kHostRecovery, own.epoch, own.sequence + 1, recorded_.sequence},
              recorded_);
  }

  RecordingCursor cursor_;
  std::optional<std::int64_t> start_time_ns_;
  bool is_started_;          // queued_position_ is known.
  bool is_joined_ = false;   // The subscriber needs the next entry, and queued_position_ follows recorded_.
  ReaderPosition recorded_;  // After the last entry.
  std::optional<ReaderPosition> snapshot_position_;  // From a snapshot's begin marker to its end marker.
  std::vector<std::uint32_t> handles_;               // By the recording's id.
  std::vector<Event> events_;
  std::size_t next_index_ = 0;
  bool is_event_open_ = false;      // The last of events_ is held until it is known whether it ends its feed event.
  ReaderPosition queued_position_;  // After events_.
  ReaderPosition position_;         // Before events_[next_index_].
  Epoch poll_epoch_;
  bool has_read_in_poll_ = false;
};

class RecordingFiles final : public Recording {
 public:
  RecordingFiles(std::string path, std::optional<std::int64_t> start_time_ns)
      : path_(std::move(path)), start_time_ns_(start_time_ns) {}

  [[nodiscard]] std::unique_ptr<RecordingReplay> start_replay(const std::string& stream,
                                                              const ReaderPosition& start_after) const override {
    return std::make_unique<FileReplay>(path_, stream, start_after, start_time_ns_);
  }

 private:
  std::string path_;
  std::optional<std::int64_t> start_time_ns_;
};

}  // namespace

std::shared_ptr<const Recording> open_recording(std::string path, std::optional<std::int64_t> start_time_ns) {
  return std::make_shared<RecordingFiles>(std::move(path), start_time_ns);
}

}  // namespace furlong
