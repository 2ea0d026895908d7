#pragma once

#include <cstdint>
#include <string_view>

#include "core/enum_name.hpp"

namespace furlong {

// Why a reader is not live: the value of Counter::kStaleReason. Append only.
enum class StaleReason : std::uint8_t {
  kNone,
  kNoSnapshot,    // The host's segment has no table that the reader can copy.
  kPacketLoss,    // The host is recovering lost updates.
  kNoClockBound,  // The host has no bound on the publisher's clock.
  kSlowReader,    // The reader is behind its host's writer.
  kNoData,        // The host's newest update or heartbeat is older than the reader's max_age.
  // Only an observer detects these.
  kNoWriter,
  kNotPolling,
};

[[nodiscard]] inline std::string_view get_name(StaleReason reason) noexcept {
  return select_name(reason, {"none", "no_snapshot", "packet_loss", "no_clock_bound", "slow_reader", "no_data",
                              "no_writer", "not_polling"});
}

}  // namespace furlong
