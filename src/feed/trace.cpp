#include "feed/trace.hpp"

#include <algorithm>
#include <limits>

namespace furlong {
namespace {

class ScaledTrace final : public Trace {
 public:
  ScaledTrace(std::unique_ptr<Trace> input, double speed) : input_(std::move(input)), speed_(speed) {}

  std::size_t read(const TraceBuffer& buffer) override {
    const std::size_t count = input_->read(buffer);
    for (std::int64_t& time_ns : buffer.times_ns.first(count)) {
      time_ns = static_cast<std::int64_t>(std::min<double>(static_cast<double>(time_ns) / speed_, kMaxScheduledTimeNs));
    }
    return count;
  }
  std::int64_t get_start_time_ns() override { return input_->get_start_time_ns(); }

 private:
  std::unique_ptr<Trace> input_;
  double speed_;
};

}  // namespace

std::unique_ptr<Trace> scale_trace(std::unique_ptr<Trace> trace, double speed) {
  if (speed == 1) return trace;
  return std::make_unique<ScaledTrace>(std::move(trace), speed);
}

std::int64_t compute_scheduled_time_ns(std::int64_t clock_time_ns, std::int64_t start_time_ns) noexcept {
  if (clock_time_ns <= start_time_ns) return 0;
  const auto elapsed_ns = static_cast<std::uint64_t>(clock_time_ns) - static_cast<std::uint64_t>(start_time_ns);
  return static_cast<std::int64_t>(std::min<std::uint64_t>(elapsed_ns, kMaxScheduledTimeNs));
}

std::int64_t add_times(std::int64_t start_time_ns, std::int64_t scheduled_time_ns) noexcept {
  return std::min(start_time_ns, std::numeric_limits<std::int64_t>::max() - scheduled_time_ns) + scheduled_time_ns;
}

bool read_block(Trace& trace, TraceBlock& block, std::size_t max_count) {
  block.resize(max_count);
  std::size_t size = 0;
  try {
    for (std::size_t count = 1; count != 0 && max_count - size >= TraceBuffer::kMinSize; size += count) {
      count = trace.read(block.get_buffer().get_part(size, max_count - size));
    }
  } catch (...) {
    block.resize(size);
    throw;
  }
  block.resize(size);
  return size != 0;
}

std::size_t TraceBlock::copy_entries(std::size_t& read_index, const TraceBuffer& buffer) const noexcept {
  const std::size_t count = std::min(buffer.size(), updates.size() - read_index);
  std::copy_n(times_ns.data() + read_index, count, buffer.times_ns.begin());
  std::copy_n(updates.data() + read_index, count, buffer.updates.begin());
  read_index += count;
  return count;
}

bool BufferedTrace::fill_block() {
  while (read_index_ == block_.updates.size()) {
    block_.resize(0);
    read_index_ = 0;
    if (!decode_next() && block_.updates.empty()) return false;
  }
  return true;
}

std::size_t BufferedTrace::read(const TraceBuffer& buffer) {
  return fill_block() ? block_.copy_entries(read_index_, buffer) : 0;
}

std::int64_t BufferedTrace::get_start_time_ns() {
  if (!first_clock_time_ns_) static_cast<void>(fill_block());
  return first_clock_time_ns_.value_or(0);
}

void BufferedTrace::emit_update(std::int64_t clock_time_ns, const Update& update) {
  if (!first_clock_time_ns_) first_clock_time_ns_ = clock_time_ns;
  last_time_ns_ = std::max(last_time_ns_, compute_scheduled_time_ns(clock_time_ns, *first_clock_time_ns_));
  block_.append(last_time_ns_, update);
  is_inside_event_ = detail::continues_event(update);
}

void BufferedTrace::emit_definition(std::int64_t clock_time_ns, Update definition, const Update& next_update) {
  if (is_inside_event_ || (next_update.flags & kRefreshFlag) != 0) continue_event(definition);
  emit_update(clock_time_ns, definition);
}

TraceBuffer BufferedTrace::add_entries(std::size_t count) {
  const std::size_t offset = block_.updates.size();
  block_.resize(offset + count);
  return block_.get_buffer().get_part(offset, count);
}

}  // namespace furlong
