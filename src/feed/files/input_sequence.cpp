#include "feed/files/input_sequence.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "feed/files/block_reader.hpp"
#include "feed/files/timestamp.hpp"

namespace furlong {
namespace {

class ConcatenatedTrace final : public BufferedTrace {
 public:
  explicit ConcatenatedTrace(std::vector<TraceInput> inputs) : inputs_(std::move(inputs)) {}

  std::int64_t get_start_time_ns() override { return inputs_.front().start_time_ns; }

  void skip_toward(std::int64_t time_ns) override {
    while (next_index_ + 1 < inputs_.size() && get_offset_ns(next_index_ + 1) < time_ns) skip_next_input();
    open_next_input().skip_toward(time_ns - offset_ns_);
  }

 private:
  bool decode_next() override {
    if (!cursor_ || !cursor_->has_entry()) {
      if (next_index_ == inputs_.size()) return false;
      open_next_input();
      return true;
    }
    for (; cursor_->has_buffered_entry(); cursor_->advance()) {
      time_ns_ = std::min(offset_ns_ + cursor_->get_time_ns(), kMaxScheduledTimeNs);
      append_entry(time_ns_, cursor_->get_entry());
    }
    check_overlap(next_index_ - 1, time_ns_);
    return true;
  }

  // A range must be refused wherever the whole input is, so the end of a skipped input matters.
  void skip_next_input() {
    const std::size_t index = next_index_++;
    const TraceInput& input = inputs_[index];
    const TraceInput& next = inputs_[next_index_];
    if (input.run_id && input.run_id == next.run_id && input.start_time_ns != next.start_time_ns) return;
    const std::unique_ptr<Trace> trace = input.open_trace();
    std::int64_t duration_ns = 0;
    if (auto* const file = dynamic_cast<BlockFileTrace*>(trace.get()); file != nullptr && file->is_seekable()) {
      duration_ns = compute_scheduled_time_ns(file->find_end_time_ns(), input.start_time_ns);
    } else {
      visit_trace(*trace, [&](std::int64_t time_ns, const Update& /*entry*/) { duration_ns = time_ns; });
    }
    check_overlap(index, get_offset_ns(index) + duration_ns);
  }

  // The input at `index` has an entry at time_ns.
  void check_overlap(std::size_t index, std::int64_t time_ns) const {
    if (index + 1 == inputs_.size() || get_offset_ns(index + 1) >= time_ns) return;
    inputs_[index + 1].file.throw_error(
        fmt::format("it starts at {}, before the end of {}; binary inputs must not overlap in time",
                    format_timestamp(inputs_[index + 1].start_time_ns), inputs_[index].file.name));
  }

  Trace& open_next_input() {
    const TraceInput& input = inputs_[next_index_];
    offset_ns_ = get_offset_ns(next_index_);
    ++next_index_;
    const auto previous = std::exchange(cursor_, std::make_unique<TraceCursor>(input.open_trace()));
    if (previous) join_input(previous->get_trace());
    return cursor_->get_trace();
  }

  void join_input(const Trace& previous) {
    const auto* const previous_part = dynamic_cast<const BlockFileTrace*>(&previous);
    auto* const part = dynamic_cast<BlockFileTrace*>(&cursor_->get_trace());
    if (part != nullptr && previous_part != nullptr && part->is_continuation_of(*previous_part)) {
      return part->omit_first_keyframe();
    }
    append_entry(time_ns_, make_freshness_marker(false));
    if (part != nullptr && previous_part != nullptr && part->is_resumption_of(*previous_part))
      return part->omit_first_keyframe();
    if (!cursor_->has_entry()) return;
    // Freshness markers can precede the input's snapshot, but must not apply to the previous input's state.
    Update freshness = make_freshness_marker(true);
    const auto has_opening_entry = [&] { return cursor_->has_entry() && cursor_->get_time_ns() == 0; };
    for (; has_opening_entry() && is_freshness_marker(cursor_->get_entry().kind); cursor_->advance())
      freshness = cursor_->get_entry();
    if (has_opening_entry() && cursor_->get_entry().kind == kSnapshotBeginMarker) {
      copy_snapshot_with_gap();
    } else {  // A feed starts without instruments.
      append_entry(offset_ns_, make_position_marker(kSnapshotBeginMarker, {}));
      append_entry(offset_ns_, make_snapshot_end_marker({}, GapCause::kEpochChange));
    }
    append_entry(offset_ns_, freshness);  // A stale one tells `furlong events` when the recorder started.
    time_ns_ = offset_ns_;
  }

  void copy_snapshot_with_gap() {
    for (bool is_complete = false; !is_complete && cursor_->has_entry(); cursor_->advance()) {
      Update entry = cursor_->get_entry();
      is_complete = entry.kind == kSnapshotEndMarker;
      if (is_complete && !has_gap_cause(entry)) set_gap_cause(entry, GapCause::kHostRecovery);
      append_entry(offset_ns_, entry);
    }
  }

  std::int64_t get_offset_ns(std::size_t index) const {
    return compute_scheduled_time_ns(inputs_[index].start_time_ns, inputs_.front().start_time_ns);
  }

  std::vector<TraceInput> inputs_;
  std::size_t next_index_ = 0;
  std::unique_ptr<TraceCursor> cursor_;
  std::int64_t offset_ns_ = 0;  // The scheduled time of the current input's start.
  std::int64_t time_ns_ = 0;    // Of the last entry.
};

}  // namespace

std::unique_ptr<Trace> concatenate_inputs(std::vector<TraceInput> inputs) {
  return std::make_unique<ConcatenatedTrace>(std::move(inputs));
}

}  // namespace furlong
