#pragma once

#include <cstdint>
#include <vector>

#include "furlong/instrument_state.hpp"
#include "segment/stream_state.hpp"

namespace furlong {

// The state of a stream that an unsequenced feed has replaced before it reached that stream's source time. The feed
// either missed the last updates or is slow. A slow one still delivers older values, which must not become fresh.
class SourceTimeFloor {
 public:
  explicit SourceTimeFloor(std::uint32_t max_instruments) { floors_.reserve(max_instruments); }

  // The feed has instrument_count ids so far. stream_time_ns is the source time of the stream's newest market event.
  void start(std::int64_t stream_time_ns, std::size_t instrument_count) noexcept {
    stream_time_ns_ = stream_time_ns;
    floors_.assign(instrument_count, {});
  }
  // `entry` is the stream's state of the symbol that the feed has at instrument_id.
  void set_floor(std::uint32_t instrument_id, const InstrumentState& entry) noexcept { floors_[instrument_id] = entry; }
  void clear() noexcept { stream_time_ns_ = kNoTimeNs; }
  [[nodiscard]] bool is_set() const noexcept { return stream_time_ns_ != kNoTimeNs; }

  // `update`, or an invalidation of its fields if it may be older than the stream's value. The first market event after
  // stream_time_ns clears the floor.
  [[nodiscard]] Update filter_update(const Update& update) noexcept {
    if (is_market_event(update) && update.source_time_ns > stream_time_ns_) clear();
    const bool has_floor = update.instrument_id < floors_.size() && floors_[update.instrument_id].is_defined != 0;
    if (has_floor && update.kind == UpdateKind::kDefinition && update.symbol != floors_[update.instrument_id].symbol)
      floors_[update.instrument_id] = {};
    const std::uint8_t fields = get_changed_fields(update.kind);
    if (fields == 0 || !is_set() || update.source_time_ns > stream_time_ns_ ||
        (has_floor && !is_older(update, floors_[update.instrument_id])))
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
  std::vector<InstrumentState> floors_;  // By the feed's instrument id.
};

}  // namespace furlong
