#include "feed/files/trade_filter.hpp"

#include <algorithm>
#include <utility>

#include "feed/files/entry_codec.hpp"
#include "feed/files/market_table.hpp"

namespace furlong {

void TradeFilter::add_entries(const TraceBuffer& entries) {
  for (std::size_t index = 0; index < entries.size(); ++index) {
    Update entry = entries.updates[index];
    time_ns_ = entries.times_ns[index];
    if (entry.kind == kPositionMarker) {
      position_ = get_marker_position(entry);
    } else if (is_marker(entry.kind)) {
      append_position();
      append_entry(entry);
      if (is_freshness_marker(entry.kind)) continue;
      is_inside_snapshot_ = entry.kind == kSnapshotBeginMarker;
      if (!is_inside_snapshot_) continue;
      position_ = written_position_ = get_marker_position(entry);
      symbols_.clear();
    } else if (is_inside_snapshot_) {
      if (entry.kind != UpdateKind::kTrade && keeps_update(entry)) append_entry(entry);
    } else if (keeps_update(entry)) {
      append_position();
      append_entry(entry);
      written_position_.sequence = ++position_.sequence;
      is_event_open_ = detail::continues_event(entry);
      source_time_ns_ = entry.source_time_ns;
    } else {
      ++position_.sequence;
      has_event_ended_ = has_event_ended_ || (is_event_open_ && !detail::continues_event(entry));
    }
  }
}

bool TradeFilter::keeps_update(Update& update) {
  if (update.kind != UpdateKind::kDefinition)
    return update.kind == UpdateKind::kTrade || update.kind == UpdateKind::kFeedGap;
  symbols_.resize(std::max<std::size_t>(symbols_.size(), update.instrument_id + 1));
  const bool is_repeated = std::exchange(symbols_[update.instrument_id], update.symbol) == update.symbol;
  update.flags |= get_unknown_field_flags(kInitialFields);
  return !is_repeated || (update.flags & kRefreshFlag) == 0;
}

void TradeFilter::append_position() {
  if (std::exchange(written_position_, position_) == position_) return;
  Update marker = make_position_marker(kPositionMarker, position_);
  marker.source_time_ns = source_time_ns_;
  if (std::exchange(has_event_ended_, false)) {
    marker.flags = kEndOfEventFlag;
    is_event_open_ = false;
  }
  append_entry(marker);
}

void TradeFilter::append_entry(const Update& entry) {
  block_.append(time_ns_, entry);
  if (block_.updates.size() == kMaxBlockEntryCount) write_block();
}

void TradeFilter::flush() {
  append_position();
  if (!block_.updates.empty()) write_block();
}

void TradeFilter::write_block() {
  write_(block_.get_buffer());
  block_.resize(0);
}

}  // namespace furlong
