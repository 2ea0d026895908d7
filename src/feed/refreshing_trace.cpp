#include "feed/refreshing_trace.hpp"

#include <algorithm>

namespace furlong {

RefreshingTrace::RefreshingTrace(std::unique_ptr<Trace> input, std::int64_t cycle_ns, std::uint32_t max_instruments,
                                 bool is_endless)
    : input_(std::move(input)), is_endless_(is_endless), cycle_(cycle_ns, max_instruments) {
  refresh_.reserve(block_.updates.size());
}

std::size_t RefreshingTrace::read(const TraceBuffer& buffer) {
  std::size_t count = refresh_.copy_entries(refresh_read_index_, buffer);
  std::size_t empty_refresh_count = 0;  // Ends an endless trace in which nothing is valid.
  while (count != buffer.size() && empty_refresh_count <= cycle_.get_instrument_count()) {
    if (begin_ == end_ && !is_input_finished_) {
      read_input();
    }
    if (is_input_finished_) {
      if (cycle_.get_instrument_count() == 0 || !cycle_.get_table().is_live() ||
          (!is_endless_ && final_refresh_count_ == cycle_.get_instrument_count()))
        break;
      ++final_refresh_count_;
    } else if (!cycle_.is_refresh_due(block_.times_ns[begin_])) {
      last_time_ns_ = buffer.times_ns[count] = std::max(last_time_ns_, block_.times_ns[begin_]);
      buffer.updates[count++] = block_.updates[begin_];
      cycle_.apply_entry(block_.updates[begin_++], last_time_ns_);
      continue;
    }
    refresh_next_instrument();
    count += refresh_.copy_entries(refresh_read_index_, buffer.get_part(count, buffer.size() - count));
    if (refresh_.updates.empty() && is_input_finished_) ++empty_refresh_count;
  }
  return count;
}

void RefreshingTrace::read_input() {
  begin_ = 0;
  end_ = input_->read(block_.get_buffer());
  is_input_finished_ = end_ == 0;
  for (const Update& update : std::span(block_.updates).first(end_)) cycle_.get_table().prefetch_entry(update);
}

void RefreshingTrace::refresh_next_instrument() {
  refresh_.resize(0);
  refresh_read_index_ = 0;
  const std::int64_t due_time_ns =
      cycle_.refresh_instrument([this](const Update& update) { refresh_.append(0, update); });
  last_time_ns_ = std::max(last_time_ns_, due_time_ns);
  std::ranges::fill(refresh_.times_ns, last_time_ns_);
}

}  // namespace furlong
