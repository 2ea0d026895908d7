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

// True if the event of `update` goes on after its message.
[[nodiscard]] inline bool has_continuing_flags(const Update& update) noexcept {
  return (update.flags & kEndOfEventFlag) == 0 &&
         (update.flags & (kRefreshFlag | kRefreshInEventFlag)) != kRefreshFlag && update.kind != UpdateKind::kFeedGap;
}

// The one definition of a feed event: true if the stream's next update belongs to the same event as `update`. An event
// ends with the first message whose last update has kEndOfEventFlag, is a feed gap, or is a refresh without
// kRefreshInEventFlag.
[[nodiscard]] inline bool continues_event(const Update& update) noexcept {
  return continues_message(update) || has_continuing_flags(update);
}

}  // namespace furlong::detail
