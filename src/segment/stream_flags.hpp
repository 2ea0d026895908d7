#pragma once

#include <cstdint>

namespace furlong {

// Bits of StreamState::flags. None decides freshness.
inline constexpr std::uint64_t kInLossFlag = 1;    // Later updates exist that this host does not have yet.
inline constexpr std::uint64_t kOriginFlag = 2;    // This host's writer is the active publisher.
inline constexpr std::uint64_t kHandoverFlag = 4;  // It asks a standby to take over.
inline constexpr std::uint64_t kStoppedFlag = 8;   // The writer has stopped cleanly.
// Why the active publisher, which still runs, has no fresh data.
inline constexpr std::uint64_t kFeedSilentFlag = 64;     // The feed has sent nothing for max_age.
inline constexpr std::uint64_t kFeedLateFlag = 128;      // The feed's excess delay makes prices old.
inline constexpr std::uint64_t kFeedConflictFlag = 256;  // The feed contradicted itself.
inline constexpr std::uint64_t kFeedFaultFlags = kFeedSilentFlag | kFeedLateFlag | kFeedConflictFlag;
// Set by a receiver.
inline constexpr std::uint64_t kPublisherHeardFlag = 32;   // Live datagrams arrive, and announce no clean stop.
inline constexpr std::uint64_t kPublisherLostFlag = 2048;  // Live data has ended without a clean stop.
inline constexpr std::uint64_t kLiveSilentFlag = 512;      // Live data has stopped, or only repeats one origin time.
inline constexpr std::uint64_t kIsolatedFlag = 1024;       // In addition, no other host answers, or one has newer data.

}  // namespace furlong
