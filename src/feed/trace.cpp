#include "feed/trace.hpp"

#include <algorithm>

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

 private:
  std::unique_ptr<Trace> input_;
  double speed_;
};

}  // namespace

std::unique_ptr<Trace> scale_trace(std::unique_ptr<Trace> trace, double speed) {
  if (speed == 1) return trace;
  return std::make_unique<ScaledTrace>(std::move(trace), speed);
}

std::size_t BufferedTrace::read(const TraceBuffer& buffer) {
  while (read_index_ == block_.updates.size()) {
    block_.times_ns.clear();
    block_.updates.clear();
    read_index_ = 0;
    if (!decode_next() && block_.updates.empty()) return 0;
  }
  const std::size_t count = std::min(buffer.size(), block_.updates.size() - read_index_);
  std::copy_n(&block_.times_ns[read_index_], count, buffer.times_ns.begin());
  std::copy_n(&block_.updates[read_index_], count, buffer.updates.begin());
  read_index_ += count;
  return count;
}

void BufferedTrace::emit_update(std::int64_t clock_time_ns, const Update& update) {
  if (!first_clock_time_ns_) first_clock_time_ns_ = clock_time_ns;
  if (clock_time_ns > *first_clock_time_ns_) {
    const auto elapsed_ns =
        static_cast<std::uint64_t>(clock_time_ns) - static_cast<std::uint64_t>(*first_clock_time_ns_);
    const auto time_ns = static_cast<std::int64_t>(std::min<std::uint64_t>(elapsed_ns, kMaxScheduledTimeNs));
    last_time_ns_ = std::max(last_time_ns_, time_ns);
  }
  block_.append(last_time_ns_, update);
}

}  // namespace furlong
