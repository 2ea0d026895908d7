#include "feed/refreshing_trace.hpp"

#include <algorithm>

namespace furlong {

std::size_t restate_instrument(std::uint32_t instrument_id, const InstrumentState& state, std::uint8_t valid_fields,
                               std::span<Update, kMaxRefreshUpdateCount> updates) noexcept {
  std::size_t count = 0;
  if ((valid_fields & kDefinitionValid) != 0)
    updates[count++] = make_definition(instrument_id, state.quote_time_ns, state.symbol);
  if ((valid_fields & kStatusValid) != 0)
    updates[count++] = make_status(instrument_id, state.quote_time_ns, state.status);
  if ((valid_fields & kQuoteValid) != 0) updates[count++] = make_quote(instrument_id, state.quote_time_ns, state.quote);
  if ((valid_fields & kVolumeValid) != 0) {
    updates[count++] = make_trade_summary(instrument_id, state.trade_time_ns, {state.last_trade, state.volume});
  }
  for (std::size_t index = 0; index < count; ++index) {
    updates[index].flags = index + 1 == count ? kRefreshFlag | kEndOfEventFlag : kRefreshFlag;
  }
  return count;
}

RefreshingTrace::RefreshingTrace(std::unique_ptr<Trace> input, std::int64_t cycle_ns, std::uint32_t max_instruments,
                                 bool is_endless)
    : input_(std::move(input)),
      cycle_ns_(static_cast<double>(cycle_ns)),
      is_endless_(is_endless),
      states_(max_instruments) {
  defined_ids_.reserve(max_instruments);
}

std::size_t RefreshingTrace::read(const TraceBuffer& buffer) {
  std::size_t count = 0;
  std::size_t empty_refresh_count = 0;  // Ends an endless trace in which nothing is valid.
  while (buffer.size() - count >= kMaxRefreshUpdateCount && empty_refresh_count <= defined_ids_.size()) {
    if (begin_ == end_ && !is_input_finished_) {
      read_input();
    }
    if (is_input_finished_) {
      if (defined_ids_.empty() || (!is_endless_ && final_refresh_count_ == defined_ids_.size())) break;
      ++final_refresh_count_;
    } else if (!is_refresh_due()) {
      last_time_ns_ = buffer.times_ns[count] = std::max(last_time_ns_, block_.times_ns[begin_]);
      buffer.updates[count++] = block_.updates[begin_];
      apply_input(block_.updates[begin_++]);
      continue;
    }
    const std::size_t refresh_count = refresh_next_instrument(buffer.get_part(count, kMaxRefreshUpdateCount));
    count += refresh_count;
    if (refresh_count == 0 && is_input_finished_) ++empty_refresh_count;
  }
  return count;
}

void RefreshingTrace::read_input() {
  begin_ = 0;
  end_ = input_->read(block_.get_buffer());
  is_input_finished_ = end_ == 0;
  for (const Update& update : std::span(block_.updates).first(end_)) {
    if (update.kind != UpdateKind::kFeedGap) __builtin_prefetch(&states_[update.instrument_id], 1);
  }
}

// An event ends at its flag or, for an input that does not set the flag, when time advances.
bool RefreshingTrace::is_refresh_due() const noexcept {
  const std::int64_t time_ns = block_.times_ns[begin_];
  if ((static_cast<double>(time_ns) - cycle_position_ns_) * static_cast<double>(defined_ids_.size()) < cycle_ns_)
    return false;
  return !is_inside_event_ || time_ns > last_time_ns_;
}

void RefreshingTrace::apply_input(const Update& update) noexcept {
  ++sequence_;
  is_inside_event_ = (update.flags & kEndOfEventFlag) == 0;
  if (update.kind == UpdateKind::kFeedGap) {
    feed_gap_ = {sequence_};
    return;
  }
  InstrumentState& state = states_[update.instrument_id];
  if (update.kind == UpdateKind::kDefinition && state.is_defined == 0) {
    if (defined_ids_.empty()) cycle_position_ns_ = static_cast<double>(last_time_ns_);
    defined_ids_.push_back(update.instrument_id);
  }
  detail::apply_update(state, update, sequence_, feed_gap_);
}

std::size_t RefreshingTrace::refresh_next_instrument(const TraceBuffer& buffer) noexcept {
  cycle_position_ns_ += cycle_ns_ / static_cast<double>(defined_ids_.size());
  const auto time_ns = static_cast<std::int64_t>(std::min<double>(cycle_position_ns_, kMaxScheduledTimeNs));
  last_time_ns_ = std::max(last_time_ns_, time_ns);
  std::ranges::fill(buffer.times_ns, last_time_ns_);
  if (refresh_index_ == defined_ids_.size()) refresh_index_ = 0;
  const std::uint32_t id = defined_ids_[refresh_index_++];
  return restate_instrument(id, states_[id], detail::get_valid_fields(states_[id], feed_gap_),
                            buffer.updates.first<kMaxRefreshUpdateCount>());
}

}  // namespace furlong
