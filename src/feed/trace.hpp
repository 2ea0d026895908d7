#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "feed/trace_marker.hpp"
#include "furlong/detail/feed_event.hpp"
#include "furlong/update.hpp"

namespace furlong {

inline constexpr std::uint32_t kMaxFeedInstruments = 1U << 24U;
inline constexpr std::int64_t kMaxScheduledTimeNs = std::int64_t{1} << 61U;  // Sums of three times cannot overflow.
inline constexpr std::uint64_t kMaxFeedSequence = std::uint64_t{1} << 62U;
// A recorded feed gap counts at most this many updates, so that no number of them exhausts the sequences.
inline constexpr std::uint64_t kMaxRecordedGapSize = std::uint64_t{1} << 20U;

// Parallel arrays, so that the updates can be published without another copy.
struct TraceBuffer {
  static constexpr std::size_t kMinSize = 8;
  std::span<std::int64_t> times_ns;
  std::span<Update> updates;

  [[nodiscard]] std::size_t size() const noexcept { return updates.size(); }
  [[nodiscard]] TraceBuffer get_part(std::size_t offset, std::size_t count) const noexcept {
    return {times_ns.subspan(offset, count), updates.subspan(offset, count)};
  }
};

// Storage for a TraceBuffer.
struct TraceBlock {
  std::vector<std::int64_t> times_ns;
  std::vector<Update> updates;

  explicit TraceBlock(std::size_t size = 0) : times_ns(size), updates(size) {}
  [[nodiscard]] TraceBuffer get_buffer() noexcept { return {times_ns, updates}; }
  void append(std::int64_t time_ns, const Update& update) {
    times_ns.push_back(time_ns);
    updates.push_back(update);
  }
  void resize(std::size_t size) {
    times_ns.resize(size);
    updates.resize(size);
  }
  void reserve(std::size_t size) {
    times_ns.reserve(size);
    updates.reserve(size);
  }
  // Copies as many entries from read_index on as fit `buffer`, advances read_index and returns their number.
  std::size_t copy_entries(std::size_t& read_index, const TraceBuffer& buffer) const noexcept;
};

// One feed session's updates with their scheduled times, which are nanoseconds from its start and never decrease.
// An update of kind kFeedGap takes no feed sequence: it stands for get_missing_count() missing ones.
// A trace that comes from a recording also has the markers of trace_marker.hpp. An entry is either.
class Trace {
 public:
  virtual ~Trace() = default;

  // Fills a prefix of `buffer`, which has at least kMinSize entries, and returns its length: 0 only at the end.
  // Throws std::runtime_error for bad input.
  [[nodiscard]] virtual std::size_t read(const TraceBuffer& buffer) = 0;
  // Scheduled time 0 on the input's own clock, which usually counts from the Unix epoch.
  [[nodiscard]] virtual std::int64_t get_start_time_ns() { return 0; }
  // Before the first read: allows the trace to replace entries scheduled before time_ns with a snapshot.
  virtual void skip_toward(std::int64_t /*time_ns*/) {}
};

[[nodiscard]] inline Update make_feed_gap(std::int64_t source_time_ns, std::uint64_t missing_count = 1) noexcept {
  Update update{0, UpdateKind::kFeedGap, kEndOfEventFlag, 0, source_time_ns};
  update.payload_words = {0, missing_count, 0};
  return update;
}

// Makes `update` the last one of its feed message and event.
inline void end_event(Update& update) noexcept {
  detail::set_feed_step(update, detail::kFinalStep);
  if (detail::has_continuing_flags(update)) update.flags |= kEndOfEventFlag;
}

// Makes the event of `update` go on, also if it becomes the last update of a message.
inline void continue_event(Update& update) noexcept {
  update.flags &= ~kEndOfEventFlag;
  if ((update.flags & kRefreshFlag) != 0) update.flags |= kRefreshInEventFlag;
}

[[nodiscard]] inline std::uint64_t get_missing_count(const Update& feed_gap) noexcept {
  return feed_gap.feed_gap.next_sequence - feed_gap.feed_gap.first_missing_sequence;
}

// clock_time_ns - start_time_ns, limited to the range 0 to kMaxScheduledTimeNs.
[[nodiscard]] std::int64_t compute_scheduled_time_ns(std::int64_t clock_time_ns, std::int64_t start_time_ns) noexcept;
// The inverse, limited to the range of the type.
[[nodiscard]] std::int64_t add_times(std::int64_t start_time_ns, std::int64_t scheduled_time_ns) noexcept;

// Replaces the entries of `block` with up to max_count of `trace`. Returns false if there are none. If it throws,
// `block` has the entries before the error.
[[nodiscard]] bool read_block(Trace& trace, TraceBlock& block, std::size_t max_count);

// Calls visit(time_ns, update) for the rest of `trace`.
template <typename Visitor>
void visit_trace(Trace& trace, Visitor&& visit) {
  TraceBlock block(256);
  while (const std::size_t count = trace.read(block.get_buffer())) {
    for (std::size_t index = 0; index < count; ++index) visit(block.times_ns[index], block.updates[index]);
  }
}

// `trace` with its scheduled times divided by `speed`.
[[nodiscard]] std::unique_ptr<Trace> scale_trace(std::unique_ptr<Trace> trace, double speed);

// Reads a trace one entry at a time.
class TraceCursor {
 public:
  explicit TraceCursor(std::unique_ptr<Trace> trace, std::size_t buffer_size = 256)
      : trace_(std::move(trace)), block_(buffer_size) {}

  // The other functions need an entry. Only this one reads from the trace.
  [[nodiscard]] bool has_entry() {
    if (index_ == count_) {
      count_ = trace_->read(block_.get_buffer());
      index_ = 0;
    }
    return has_buffered_entry();
  }
  [[nodiscard]] bool has_buffered_entry() const noexcept { return index_ != count_; }
  [[nodiscard]] TraceBuffer get_buffered_entries() noexcept {
    return block_.get_buffer().get_part(index_, count_ - index_);
  }
  [[nodiscard]] std::int64_t get_time_ns() const noexcept { return block_.times_ns[index_]; }
  [[nodiscard]] const Update& get_entry() const noexcept { return block_.updates[index_]; }
  void advance(std::size_t count = 1) noexcept { index_ += count; }
  [[nodiscard]] Trace& get_trace() const noexcept { return *trace_; }

 private:
  std::unique_ptr<Trace> trace_;
  TraceBlock block_;
  std::size_t index_ = 0;
  std::size_t count_ = 0;
};

// A trace in memory. A decoder derives from it and supplies one piece at a time.
class BufferedTrace : public Trace {
 public:
  explicit BufferedTrace(TraceBlock block = TraceBlock()) : block_(std::move(block)) {}
  [[nodiscard]] std::size_t read(const TraceBuffer& buffer) final;
  [[nodiscard]] std::int64_t get_start_time_ns() override;
  // Whether a read would return any.
  [[nodiscard]] bool has_entries() { return fill_block(); }

 protected:
  // Decodes the next piece of the input, which may yield no update. Returns false at its end.
  virtual bool decode_next() { return false; }
  // Schedules `update` at clock_time_ns less the first clock_time_ns, but not before the previous update.
  void emit_update(std::int64_t clock_time_ns, const Update& update);
  // Emits a definition that the input only implies. It does not end the feed event that it falls into, nor one
  // before a next_update that is a refresh, since its initial values would then be fresh.
  void emit_definition(std::int64_t clock_time_ns, Update definition, const Update& next_update = {});
  // For a decoder that has the scheduled times, and overrides get_start_time_ns.
  void append_entry(std::int64_t time_ns, const Update& entry) { block_.append(time_ns, entry); }
  // The same for `count` entries, which the caller fills in.
  [[nodiscard]] TraceBuffer add_entries(std::size_t count);

 private:
  [[nodiscard]] bool fill_block();

  TraceBlock block_;
  std::size_t read_index_ = 0;
  std::optional<std::int64_t> first_clock_time_ns_;
  std::int64_t last_time_ns_ = 0;
  bool is_inside_event_ = false;  // After the last emitted update.
};

}  // namespace furlong
