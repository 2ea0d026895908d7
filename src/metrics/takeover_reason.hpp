#pragma once

#include <cstdint>
#include <string_view>

#include "core/enum_name.hpp"

namespace furlong {

// Why a publisher started its last epoch: the value of Counter::kTakeoverReason. Append only.
enum class TakeoverReason : std::uint8_t {
  kSilence,       // No host had a stream that advanced.
  kHandover,      // The active publisher asked for it.
  kMoreComplete,  // The stream had a feed gap that this publisher's table lacks.
  kDeficit,       // The active publisher was slow, or its feed was late.
  kReclaim,       // It replaced an epoch that had displaced its own, and that the hosts did not follow.
  kNewState,      // A new session, a handler's snapshot or a reset.
};

[[nodiscard]] inline std::string_view get_name(TakeoverReason reason) noexcept {
  return select_name(reason, {"silence", "handover", "more_complete", "deficit", "reclaim", "new_state"});
}

}  // namespace furlong
