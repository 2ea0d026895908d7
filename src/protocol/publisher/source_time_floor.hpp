#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "furlong/instrument_state.hpp"
#include "segment/segment_writer.hpp"

namespace furlong {

// The state of a stream that an unsequenced feed has replaced before it reached that stream's source time. The feed
// either missed the last updates or is slow. A slow one still delivers older values, which must not become fresh.
class SourceTimeFloor {
 public:
  explicit SourceTimeFloor(std::uint32_t max_instruments) : directory_(max_instruments) {
    entries_.reserve(max_instruments);
    stream_ids_.reserve(max_instruments);
  }

  // stream_time_ns is the source time of the newest market event in `stream`. own_entries are the feed's, by its ids.
  void start(std::int64_t stream_time_ns, const SegmentWriter& stream,
             std::span<const InstrumentState> own_entries) noexcept {
    stream_time_ns_ = stream_time_ns;
    entries_.clear();
    for (std::uint32_t stream_id = 0; stream_id < stream.get_state().instrument_count; ++stream_id)
      entries_.push_back(stream.get_entry(stream_id));
    directory_.synchronize(entries_.size(), [&](std::uint32_t stream_id) { return entries_[stream_id].symbol; });
    stream_ids_.clear();
    for (const InstrumentState& entry : own_entries) stream_ids_.push_back(directory_.find_id(entry.symbol));
  }
  void clear() noexcept { stream_time_ns_ = kNoTimeNs; }
  [[nodiscard]] bool is_set() const noexcept { return stream_time_ns_ != kNoTimeNs; }

  // `update`, or an invalidation of its fields if it may be older than the stream's value. The first market event after
  // stream_time_ns clears the floor.
  [[nodiscard]] Update filter_update(const Update& update) noexcept {
    if (is_market_event(update) && update.source_time_ns > stream_time_ns_) clear();
    const std::uint32_t own_id = update.instrument_id;
    if (update.kind == UpdateKind::kDefinition) {
      if (own_id >= stream_ids_.size()) stream_ids_.resize(own_id + 1, SymbolDirectory::kNoId);
      stream_ids_[own_id] = directory_.find_id(update.symbol);
    }
    const std::uint32_t stream_id = own_id < stream_ids_.size() ? stream_ids_[own_id] : SymbolDirectory::kNoId;
    const std::uint8_t fields = get_changed_fields(update.kind);
    if (fields == 0 || !is_set() || update.source_time_ns > stream_time_ns_ || stream_id == SymbolDirectory::kNoId ||
        !is_older(update, entries_[stream_id]))
      return update;
    Update invalidation = make_invalidation(update.instrument_id, update.source_time_ns, fields);
    invalidation.flags = update.flags & kEndOfEventFlag;
    return invalidation;
  }

  [[nodiscard]] static bool is_market_event(const Update& update) noexcept {
    using enum UpdateKind;
    return (update.kind == kQuote || update.kind == kTrade || update.kind == kStatus) &&
           (update.flags & kRefreshFlag) == 0;
  }

 private:
  [[nodiscard]] static std::uint8_t get_changed_fields(UpdateKind kind) noexcept {
    if (kind == UpdateKind::kQuote) return kQuoteValid;
    if (kind == UpdateKind::kStatus) return kStatusValid;
    if (kind == UpdateKind::kTrade || kind == UpdateKind::kTradeSummary) return kTradeValid | kVolumeValid;
    return is_user_kind(kind) ? kUserValuesValid : 0;
  }
  [[nodiscard]] static bool is_older(const Update& update, const InstrumentState& floor) noexcept {
    const std::int64_t time_ns = update.source_time_ns;
    if (update.kind == UpdateKind::kQuote) return update.quote != floor.quote && time_ns <= floor.quote_time_ns;
    if (update.kind == UpdateKind::kStatus) return update.status != floor.status;
    if (update.kind == UpdateKind::kTrade) return update.trade != floor.last_trade && time_ns <= floor.trade_time_ns;
    if (update.kind != UpdateKind::kTradeSummary) return floor.user_kinds != 0;
    return update.trade_summary.volume < floor.volume ||
           (update.trade_summary.last_trade != floor.last_trade && time_ns <= floor.trade_time_ns);
  }

  std::int64_t stream_time_ns_ = kNoTimeNs;
  std::vector<InstrumentState> entries_;   // The stream's table.
  SymbolDirectory directory_;              // Of entries_.
  std::vector<std::uint32_t> stream_ids_;  // By the feed's instrument id.
};

}  // namespace furlong
