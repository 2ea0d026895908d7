#pragma once

#include <cstdint>

#include "furlong/update.hpp"

namespace furlong::detail {

// In a stream, the Update::reserved of each update of a feed message but its last.
inline constexpr std::uint16_t kPartialMessageStep = 1;

// The one definition of a feed event: true if the stream's next update belongs to the same event as `update`. An event
// ends with the first message whose last update has kEndOfEventFlag, is a refresh or is a feed gap.
[[nodiscard]] inline bool continues_event(const Update& update) noexcept {
  return update.reserved == kPartialMessageStep ||
         ((update.flags & (kEndOfEventFlag | kRefreshFlag)) == 0 && update.kind != UpdateKind::kFeedGap);
}

}  // namespace furlong::detail
