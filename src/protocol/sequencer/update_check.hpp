#pragma once

#include <cstdint>
#include <span>

#include "furlong/detail/feed_event.hpp"
#include "furlong/feed_message.hpp"
#include "protocol/cluster_config.hpp"
#include "segment/invalid_update.hpp"
#include "wire/wire.hpp"

// The checks of a feed's single values, which publishers and feed senders share.
namespace furlong {

[[nodiscard]] inline bool defines_foreign_symbol(const Update& update, const ClusterConfig& config) noexcept {
  return update.kind == UpdateKind::kDefinition && config.is_partition() &&
         config.partition_rule.get_partition(update.symbol) != config.partition_index;
}

// False for a user-defined kind or a book that the stream has no room for.
[[nodiscard]] inline bool is_configured(const Update& update, const ClusterConfig& config) noexcept {
  if (is_level_kind(update.kind)) return config.book_depth != 0;
  if (update.kind == UpdateKind::kBookReset) return update.book_reset.depth <= config.book_depth;
  return !is_user_kind(update.kind) || get_user_kind_index(update.kind) < config.user_kind_count;
}

inline PublishResult check_update(const Update& update, const ClusterConfig& config) noexcept {
  if (defines_foreign_symbol(update, config)) return PublishResult::kInvalidSymbol;
  const bool is_unconfigured = update.kind >= UpdateKind::kBidLevel && !is_configured(update, config);
  const bool is_internal = update.kind == UpdateKind::kInvalidation && (update.flags & detail::kBySymbolFlag) != 0;
  return is_unconfigured || is_internal ? PublishResult::kInvalidKind : validate_update(update, config.max_instruments);
}

// The first error, or kAccepted.
inline PublishResult check_updates(std::span<const Update> updates, const ClusterConfig& config) noexcept {
  const std::uint32_t max_instruments = config.max_instruments;
  for (const Update& update : updates) {
    const bool is_quote_or_trade = update.kind == UpdateKind::kQuote || update.kind == UpdateKind::kTrade;
    if (is_quote_or_trade && update.instrument_id < max_instruments) [[likely]]
      continue;
    if (const PublishResult result = check_update(update, config); result != PublishResult::kAccepted) return result;
  }
  return PublishResult::kAccepted;
}

// For an update that check_update refuses.
[[nodiscard]] inline Update make_replacement(Update update, const ClusterConfig& config) noexcept {
  if (defines_foreign_symbol(update, config)) update.symbol = {};
  return make_replacement(update, config.max_instruments, config.book_depth != 0);
}

// `update` or, if that is invalid, its replacement, with a feed step of 0.
[[nodiscard]] inline Update make_publishable(const Update& update, const ClusterConfig& config) noexcept {
  Update result = check_update(update, config) == PublishResult::kAccepted ? update : make_replacement(update, config);
  detail::set_feed_step(result, detail::kFinalStep);
  // A replacement ends a feed event only if the original does.
  if (detail::has_continuing_flags(update)) result.flags &= ~kEndOfEventFlag;
  return result;
}

// The lead allows for a handler that converts its times from another clock.
[[nodiscard]] inline bool is_valid_arrival_time(std::int64_t arrival_time_ns, std::int64_t now_ns) noexcept {
  return arrival_time_ns <= now_ns + 100 * kMicrosecondNs && arrival_time_ns > -kMaxTimeNs;
}

}  // namespace furlong
