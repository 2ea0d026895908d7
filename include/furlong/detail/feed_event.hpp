#pragma once

#include <cstdint>

#include "furlong/update.hpp"

namespace furlong::detail {

// An update's feed step says whether it ends its feed message, and so takes a feed sequence. A message without updates
// has a placeholder. Updates from a feed or a file have kFinalStep until a publisher numbers them.
inline constexpr std::uint16_t kFinalStep = 0;
inline constexpr std::uint16_t kPartialStep = 1;  // Its message has further updates.

// Update::reserved holds it.
[[nodiscard]] inline std::uint16_t get_feed_step(const Update& update) noexcept { return update.reserved; }
inline void set_feed_step(Update& update, std::uint16_t step) noexcept { update.reserved = step; }
[[nodiscard]] inline bool continues_message(const Update& update) noexcept {
  return get_feed_step(update) != kFinalStep;
}

// The one definition of a feed event: true if the stream's next update belongs to the same event as `update`. An event
// ends with the first message whose last update has kEndOfEventFlag, is a refresh or is a feed gap.
[[nodiscard]] inline bool continues_event(const Update& update) noexcept {
  return continues_message(update) ||
         ((update.flags & (kEndOfEventFlag | kRefreshFlag)) == 0 && update.kind != UpdateKind::kFeedGap);
}

// True if `update` shows that its feed marks the ends of events. A feed that does not may still build other kinds with
// the make_ functions, and its refreshes may come from a FeedSender.
[[nodiscard]] inline bool marks_event_end(const Update& update) noexcept {
  return (update.flags & (kEndOfEventFlag | kRefreshFlag)) == kEndOfEventFlag &&
         (update.kind <= UpdateKind::kTrade || is_user_kind(update.kind));
}

}  // namespace furlong::detail
