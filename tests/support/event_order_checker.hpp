#pragma once

#include <algorithm>
#include <functional>
#include <optional>
#include <utility>

#include "furlong/events.hpp"

namespace furlong::test_support {

// The rules for the order of a subscriber's callbacks that hold whatever the stream contains. CheckingReader adds a
// model of the stream, and the simulation's ReaderChecker one of the feed.
class EventOrderChecker {
 public:
  // Tells from the model whether the later epoch continues the numbering of the earlier one.
  using ContinuationQuery = std::function<bool(const Epoch& earlier, const Epoch& later)>;

  explicit EventOrderChecker(
      std::function<void(const char*)> report_violation,
      ContinuationQuery is_continuation = [](const Epoch&, const Epoch&) { return false; })
      : report_violation_(std::move(report_violation)), is_continuation_(std::move(is_continuation)) {}

  [[nodiscard]] Status get_status() const { return status_; }

  // For an update, a change, and the end of a poll.
  void require_no_open_gap() const { require(!open_gap_, "P2: a gap is not directly followed by its snapshot"); }

  void check_gap(const Gap& gap) {
    require_no_open_gap();
    require(has_snapshot_, "P2: a gap before the first snapshot");
    if (gap.cause != GapCause::kFeedGap) open_gap_ = gap;
  }

  // Returns the gap that the snapshot ends.
  std::optional<Gap> check_snapshot(const Snapshot& snapshot) {
    const std::optional<Gap> gap = std::exchange(open_gap_, std::nullopt);
    if (gap && gap->cause != GapCause::kEpochChange) {
      require(gap->first_sequence <= gap->last_sequence && gap->last_sequence == snapshot.sequence,
              "P2: a gap does not end at its snapshot");
      const bool may_be_continued = snapshot.epoch > gap->epoch && gap->cause != GapCause::kHostRecovery &&
                                    is_continuation_(gap->epoch, snapshot.epoch);
      require(snapshot.epoch == gap->epoch || may_be_continued, "P2: a gap does not report its epoch change");
    } else if (gap) {
      require(snapshot.epoch != gap->epoch && gap->last_sequence == kUnknownSequence,
              "P2: an epoch change has the wrong epoch or range");
    }
    has_snapshot_ = true;
    return gap;
  }

  // The subscriber's deadline, in each callback and after each poll.
  void record_deadline(std::int64_t fresh_until_ns) { fresh_until_ns_ = std::max(fresh_until_ns_, fresh_until_ns); }

  void check_status(Status status, std::int64_t now_ns) {
    const bool was_fresh = std::exchange(fresh_until_ns_, kNeverFreshNs) >= std::exchange(status_time_ns_, now_ns);
    if (status == status_)
      return require(status != Status::kLive && was_fresh, "a status was repeated without an expired price");
    require(status != Status::kBlind || status_ == Status::kStale, "blind did not follow stale");
    require(status != Status::kStale || status_ == Status::kLive, "stale did not follow live");
    status_ = status;
  }

 private:
  void require(bool condition, const char* violation) const {
    if (!condition) report_violation_(violation);
  }

  std::function<void(const char*)> report_violation_;
  ContinuationQuery is_continuation_;
  bool has_snapshot_ = false;
  std::optional<Gap> open_gap_;  // Until its snapshot.
  Status status_ = Status::kStale;
  std::int64_t status_time_ns_ = kNeverFreshNs + 1;
  std::int64_t fresh_until_ns_ = kNeverFreshNs;  // The latest deadline since the last status.
};

}  // namespace furlong::test_support
