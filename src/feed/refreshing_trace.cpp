#include "feed/refreshing_trace.hpp"

#include <algorithm>

namespace furlong {

RefreshingTrace::RefreshingTrace(std::unique_ptr<Trace> input, std::int64_t cycle_ns, std::uint32_t max_instruments,
                                 bool is_endless)
    : input_(std::move(input)), cycle_ns_(static_cast<double>(cycle_ns)), is_endless_(is_endless) {
  if (max_instruments != 0) table_.set_state(max_instruments - 1, {});  // No page fault then delays a read.
  defined_ids_.reserve(max_instruments);
  refresh_.reserve(block_.updates.size());
}

std::size_t RefreshingTrace::read(const TraceBuffer& buffer) {
  std::size_t count = refresh_.copy_entries(refresh_read_index_, buffer);
  std::size_t empty_refresh_count = 0;  // Ends an endless trace in which nothing is valid.
  while (count != buffer.size() && empty_refresh_count <= defined_ids_.size()) {
    if (begin_ == end_ && !is_input_finished_) {
      read_input();
    }
    if (is_input_finished_) {
      if (defined_ids_.empty() || !table_.is_live() || (!is_endless_ && final_refresh_count_ == defined_ids_.size()))
        break;
      ++final_refresh_count_;
    } else if (!table_.is_live() || !is_refresh_due()) {
      last_time_ns_ = buffer.times_ns[count] = std::max(last_time_ns_, block_.times_ns[begin_]);
      buffer.updates[count++] = block_.updates[begin_];
      apply_input(block_.updates[begin_++]);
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
  for (const Update& update : std::span(block_.updates).first(end_)) table_.prefetch_entry(update);
}

// An event ends at its flag or, for an input that does not set the flag, when time advances.
bool RefreshingTrace::is_refresh_due() const noexcept {
  const std::int64_t time_ns = block_.times_ns[begin_];
  if ((static_cast<double>(time_ns) - cycle_position_ns_) * static_cast<double>(defined_ids_.size()) < cycle_ns_)
    return false;
  return !is_inside_event_ || time_ns > last_time_ns_;
}

void RefreshingTrace::apply_input(const Update& update) {
  if (!is_marker(update.kind)) is_inside_event_ = (update.flags & kEndOfEventFlag) == 0;
  const bool is_new = update.kind == UpdateKind::kDefinition && !table_.is_defined(update.instrument_id);
  if (!table_.is_live() || (is_new && defined_ids_.empty())) cycle_position_ns_ = static_cast<double>(last_time_ns_);
  if (is_new) defined_ids_.push_back(update.instrument_id);
  table_.apply_entry(update);
}

void RefreshingTrace::refresh_next_instrument() {
  cycle_position_ns_ += cycle_ns_ / static_cast<double>(defined_ids_.size());
  const auto time_ns = static_cast<std::int64_t>(std::min<double>(cycle_position_ns_, kMaxScheduledTimeNs));
  last_time_ns_ = std::max(last_time_ns_, time_ns);
  if (refresh_index_ == defined_ids_.size()) refresh_index_ = 0;
  refresh_.resize(0);
  refresh_read_index_ = 0;
  table_.emit_instrument(defined_ids_[refresh_index_++],
                         [this](const Update& update) { refresh_.append(last_time_ns_, update); });
}

}  // namespace furlong
