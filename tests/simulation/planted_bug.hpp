#pragma once

#include <cstdint>

namespace furlong::simulation {

// Faults that break an assumption of the product, to show that the checks notice.
enum class PlantedBug : std::uint8_t {
  kNone,
  kDequeueTimeAsArrival,
  kExcessiveDrift,
  kAlteredTrade,  // By a standby's handler.
  kDeadServers,
  kShortRetention,
  kHandlerDropsMessages,
  kEndlessHandovers,
  kMissedDeadlineThenDequeueTime,
  kArrivalAsFeedTime,
  kInventedHeartbeats,
  kResetAtRewind,
  kUnreportedLoss,
  kOldSnapshot,
  kUndeclaredClockError,
  kAbsentOperator,
  kRepairTimeAsArrival,
};

}  // namespace furlong::simulation
