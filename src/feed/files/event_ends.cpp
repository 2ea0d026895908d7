#include "feed/files/event_ends.hpp"

#include <algorithm>
#include <exception>
#include <optional>
#include <stdexcept>
#include <utility>

#include "furlong/detail/feed_event.hpp"

namespace furlong {
namespace {

bool is_open(const Update& entry) noexcept { return !is_marker(entry.kind) && detail::continues_event(entry); }

bool interrupts_event(const Update& entry) noexcept {
  return entry.kind == UpdateKind::kFeedGap || entry.kind == kSnapshotBeginMarker || entry.kind == kStaleMarker;
}

enum class EventStep : std::uint8_t { kUnknown, kContinues, kEnds, kIsCut };

// What follows the open update at `index`. With is_complete, the trace ends after `entries`.
EventStep find_event_step(const TraceBuffer& entries, std::size_t index, bool is_complete) noexcept {
  using enum EventStep;
  bool is_paused = false;
  std::optional<std::int64_t> live_time_ns;
  for (std::size_t next_index = index + 1; next_index < entries.size(); ++next_index) {
    const Update& next = entries.updates[next_index];
    const std::int64_t time_ns = entries.times_ns[next_index];
    // A live marker at the time of a snapshot can be that snapshot's.
    if (next.kind == kSnapshotBeginMarker) return live_time_ns && live_time_ns != time_ns ? kEnds : kIsCut;
    if (live_time_ns && (is_paused || interrupts_event(next))) return kEnds;
    if (next.kind == kLiveMarker) live_time_ns = time_ns;
    is_paused |= next.kind == kStaleMarker;
    if (is_marker(next.kind)) continue;
    if (is_paused || next.kind == UpdateKind::kFeedGap) return kIsCut;
    return time_ns == entries.times_ns[index] || shares_source_event(entries.updates[index], next) ? kContinues : kEnds;
  }
  if (!is_complete) return kUnknown;
  return is_paused && !live_time_ns ? kIsCut : kEnds;
}

class EventEndTrace final : public Trace {
 public:
  explicit EventEndTrace(std::unique_ptr<Trace> trace) : trace_(std::move(trace)) {}

  std::size_t read(const TraceBuffer& buffer) override {
    if (held_.updates.empty()) {
      if (error_) std::rethrow_exception(std::exchange(error_, nullptr));
      const TraceBuffer entries = buffer.get_part(0, trace_->read(buffer));
      const std::size_t count = end_events(entries);
      for (std::size_t index = count; index < entries.size(); ++index)
        held_.append(entries.times_ns[index], entries.updates[index]);
      if (count != 0 || entries.size() == 0) return count;
    }
    return read_held(buffer);
  }
  std::int64_t get_start_time_ns() override { return trace_->get_start_time_ns(); }
  void skip_toward(std::int64_t time_ns) override { trace_->skip_toward(time_ns); }

 private:
  // Sets the flags that `entries` imply. Returns the index at which its last event begins if that may continue, or else
  // its size.
  static std::size_t end_events(const TraceBuffer& entries, bool is_complete = false) noexcept {
    for (std::size_t index = 0, first_index = 0; index < entries.size(); ++index) {
      Update& update = entries.updates[index];
      if (!is_open(update)) [[likely]] {
        if (!is_marker(update.kind) || first_index == index) first_index = index + 1;
        continue;
      }
      const EventStep step = find_event_step(entries, index, is_complete);
      if (step == EventStep::kUnknown) return first_index;
      if (step == EventStep::kEnds) end_event(update);
      if (step != EventStep::kContinues) first_index = index + 1;
    }
    return entries.size();
  }

  // Reads ahead until the first held event has ended or fills `buffer`.
  std::size_t read_held(const TraceBuffer& buffer) {
    std::size_t count = 0;
    while (true) {
      count = end_events(held_.get_buffer().get_part(0, std::min(held_.updates.size(), buffer.size())));
      if (count != 0) break;
      if (held_.updates.size() > buffer.size()) {
        end_events(held_.get_buffer());
        count = buffer.size();
        break;
      }
      if (!read_ahead(buffer.size())) {
        count = held_.updates.size();
        end_events(held_.get_buffer(), !error_);
        break;
      }
    }
    std::size_t read_index = 0;
    held_.copy_entries(read_index, buffer.get_part(0, count));
    held_.times_ns.erase(held_.times_ns.begin(), held_.times_ns.begin() + static_cast<std::ptrdiff_t>(count));
    held_.updates.erase(held_.updates.begin(), held_.updates.begin() + static_cast<std::ptrdiff_t>(count));
    return count;
  }

  // False at the end of the trace. An error waits until the entries before it have been read.
  bool read_ahead(std::size_t buffer_size) {
    const std::size_t size = held_.updates.size();
    const std::size_t max_count = std::max(buffer_size - size, TraceBuffer::kMinSize);
    held_.resize(size + max_count);
    std::size_t count = 0;
    try {
      if (!error_) count = trace_->read(held_.get_buffer().get_part(size, max_count));
    } catch (const std::runtime_error&) {
      error_ = std::current_exception();
    }
    held_.resize(size + count);
    return count != 0;
  }

  std::unique_ptr<Trace> trace_;
  TraceBlock held_;  // Entries that were read from trace_, and not yet from this one.
  std::exception_ptr error_;
};

}  // namespace

bool shares_source_event(const Update& entry, const Update& next) noexcept {
  return next.source_time_ns == entry.source_time_ns && entry.source_time_ns != 0 && is_open(entry) &&
         !is_marker(next.kind) && !interrupts_event(next);
}

std::unique_ptr<Trace> complete_event_ends(std::unique_ptr<Trace> trace) {
  return std::make_unique<EventEndTrace>(std::move(trace));
}

}  // namespace furlong
