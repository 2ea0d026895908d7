#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "furlong/update.hpp"

namespace furlong {

// Consecutive updates of a sequenced upstream feed. Without updates it is a feed heartbeat, and first_sequence is the
// sequence that the next update will have.
struct FeedMessage {
  std::uint64_t session_id = 0;      // Another session starts a new epoch with no instruments.
  std::uint64_t first_sequence = 1;  // A repeat is ignored, other content is a restart, and a jump is a feed gap.
  // On get_time_ns(): no later than the arrival, at this host, of this message and of any later one. Freshness counts
  // from this time, so it must not be the time at which a queued message was dequeued.
  std::int64_t arrival_time_ns = 0;
  std::span<const Update> updates;
};

// Never repeat a call because of its result. After the four results that name an invalid update, the call's other
// updates were published, and what the invalid one could have changed is invalid. After the later ones, nothing was.
// clang-format off
enum class [[nodiscard]] PublishResult : std::uint8_t {
  kAccepted,  // Published, retained, or a repeat.
  kInvalidKind,
  kInvalidInstrumentId,
  kInvalidSymbol,
  kInvalidStatus,
  kInvalidSequence,
  kInvalidArrivalTime,
  kSupersededSession,
  kOutOfSequence,  // It counts only if the feed continues from there.
};
// clang-format on

// A sentence that states the violated rule.
[[nodiscard]] std::string_view describe_result(PublishResult result) noexcept;

// Checks one update of a feed against the rules that publish applies.
PublishResult validate_update(const Update& update, std::uint32_t max_instruments) noexcept;

}  // namespace furlong
