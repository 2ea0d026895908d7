#include "cli/recording_events.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <optional>

#include "feed/files/open_files.hpp"

namespace furlong {
namespace {

class MarkerInterpreter {
 public:
  void add_entry(std::int64_t time_ns, const Update& entry) {
    time_ns_ = time_ns;
    if (entry.kind == kStaleMarker) {
      stale_since_ns_ = stale_since_ns_.value_or(time_ns);
      cause_ = get_stale_cause(entry);
      if (cause_.empty()) {
        recorded_since_ns_ = time_ns;
      } else {  // The recorder stopped here, so the rest of the period has another cause.
        end_stale_period();
        stale_since_ns_ = time_ns;
        cause_.clear();
      }
    } else if (entry.kind == kLiveMarker) {
      cause_ = get_stale_cause(entry);
      end_stale_period();
    } else if (entry.kind == kSnapshotBeginMarker || entry.kind == kPositionMarker) {
      is_in_snapshot_ = entry.kind == kSnapshotBeginMarker;
      follow_epoch(get_marker_position(entry).epoch);
    } else if (entry.kind == kSnapshotEndMarker) {
      is_in_snapshot_ = false;
      if (has_gap_cause(entry)) {
        add_event("gap", get_name(static_cast<GapCause>(entry.payload_words[2] - 1)),
                  stale_since_ns_.value_or(time_ns));
      }
    } else if (entry.kind == UpdateKind::kFeedGap && !is_in_snapshot_) {
      add_event("gap", get_name(GapCause::kFeedGap), time_ns);
    }
  }

  [[nodiscard]] std::vector<Event> finish() {
    end_stale_period();
    std::ranges::stable_sort(events_, {}, &Event::start_time_ns);
    return std::move(events_);
  }

 private:
  // The wait for the first snapshot has no cause, and is no incident.
  void end_stale_period() {
    // A restarted recorder's cause does not apply to the time before its start.
    if (stale_since_ns_ && was_live_ && !cause_.empty() && *stale_since_ns_ < recorded_since_ns_) {
      Event& event = add_event("stale", "not_recorded", std::exchange(*stale_since_ns_, recorded_since_ns_));
      event.end_time_ns = recorded_since_ns_;
      event.duration_ns = event.end_time_ns - event.start_time_ns;
    }
    if (stale_since_ns_ && *stale_since_ns_ != time_ns_ && (was_live_ || !cause_.empty())) {
      add_event("stale", cause_.empty() ? "not_recorded" : cause_, *stale_since_ns_);
    }
    stale_since_ns_.reset();
    was_live_ = true;
  }

  void follow_epoch(const Epoch& epoch) {
    if (epoch == Epoch{} || std::exchange(epoch_, epoch) == epoch) return;
    add_event("epoch", is_in_snapshot_ ? "new_state" : "continued", time_ns_).detail =
        fmt::format("epoch={}", epoch.counter);
  }

  Event& add_event(std::string_view kind, std::string_view cause, std::int64_t start_time_ns) {
    return events_.emplace_back(Event{.kind = std::string(kind),
                                      .subject = "recorder",
                                      .cause = std::string(cause),
                                      .start_time_ns = start_time_ns,
                                      .end_time_ns = time_ns_,
                                      .duration_ns = time_ns_ - start_time_ns});
  }

  std::vector<Event> events_;
  std::int64_t time_ns_ = 0;
  std::optional<std::int64_t> stale_since_ns_;
  std::int64_t recorded_since_ns_ = 0;  // The time of the last stale marker without a cause.
  std::string cause_;
  bool was_live_ = false;
  bool is_in_snapshot_ = false;
  Epoch epoch_;
};

}  // namespace

std::vector<Event> read_recording_events(std::span<const std::string> paths) {
  const FileOptions options{.report_warning = [](std::string_view text) { fmt::print(stderr, "furlong: {}\n", text); }};
  const std::unique_ptr<Trace> trace = open_files(find_input_files(paths), options);
  const std::int64_t start_time_ns = trace->get_start_time_ns();
  MarkerInterpreter interpreter;
  visit_trace(*trace, [&](std::int64_t time_ns, const Update& entry) {
    interpreter.add_entry(add_times(start_time_ns, time_ns), entry);
  });
  return interpreter.finish();
}

}  // namespace furlong
