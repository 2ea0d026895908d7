#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "furlong/update.hpp"

namespace furlong {

inline constexpr std::uint32_t kMaxFeedInstruments = 1U << 24U;
inline constexpr std::int64_t kMaxScheduledTimeNs = std::int64_t{1} << 61U;  // Sums of three times cannot overflow.
inline constexpr std::uint64_t kMaxFeedSequence = std::uint64_t{1} << 62U;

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
};

// One feed session's updates with their scheduled times, which are nanoseconds from its start and never decrease.
// An update of kind kFeedGap takes no feed sequence: it stands for get_missing_count() missing ones.
class Trace {
 public:
  virtual ~Trace() = default;

  // Fills a prefix of `buffer`, which has at least kMinSize entries, and returns its length: 0 only at the end.
  // Throws std::runtime_error for bad input.
  [[nodiscard]] virtual std::size_t read(const TraceBuffer& buffer) = 0;
};

[[nodiscard]] inline Update make_feed_gap(std::int64_t source_time_ns, std::uint64_t missing_count = 1) noexcept {
  Update update{0, UpdateKind::kFeedGap, kEndOfEventFlag, 0, source_time_ns};
  update.payload_words = {0, missing_count, 0};
  return update;
}

[[nodiscard]] inline std::uint64_t get_missing_count(const Update& feed_gap) noexcept {
  return feed_gap.feed_gap.next_sequence - feed_gap.feed_gap.first_missing_sequence;
}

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

// A trace in memory. A decoder derives from it and supplies one piece at a time.
class BufferedTrace : public Trace {
 public:
  explicit BufferedTrace(TraceBlock block = TraceBlock()) : block_(std::move(block)) {}
  [[nodiscard]] std::size_t read(const TraceBuffer& buffer) final;

 protected:
  // Decodes the next piece of the input, which may yield no update. Returns false at its end.
  virtual bool decode_next() { return false; }
  // Schedules `update` at clock_time_ns less the first clock_time_ns, but not before the previous update.
  void emit_update(std::int64_t clock_time_ns, const Update& update);

 private:
  TraceBlock block_;
  std::size_t read_index_ = 0;
  std::optional<std::int64_t> first_clock_time_ns_;
  std::int64_t last_time_ns_ = 0;
};

}  // namespace furlong
