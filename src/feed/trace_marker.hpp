#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "furlong/events.hpp"
#include "furlong/update.hpp"

// A marker is an entry of a trace that records what happened to a reader. It has the layout of an Update, is never
// published, and takes no sequence. Files store these values: see docs/file-formats.md.
namespace furlong {

// The reader is live, or stale, from here on. A trace starts live.
inline constexpr UpdateKind kLiveMarker{240};
inline constexpr UpdateKind kStaleMarker{241};
// The entries between these two, applied to a table without instruments, give the state that replaces the reader's.
inline constexpr UpdateKind kSnapshotBeginMarker{242};
inline constexpr UpdateKind kSnapshotEndMarker{243};
// On a begin marker: the state is an earlier one, or is inside a feed event. Only a live marker shows it to be fresh.
inline constexpr std::uint8_t kUnconfirmedSnapshotFlag = 2;
// The epoch has changed, or the reader did not subscribe to the preceding updates.
inline constexpr UpdateKind kPositionMarker{244};

[[nodiscard]] inline bool is_marker(UpdateKind kind) noexcept { return kind >= kLiveMarker; }
[[nodiscard]] inline bool is_freshness_marker(UpdateKind kind) noexcept {
  return kind == kLiveMarker || kind == kStaleMarker;
}

// `stale_cause` is that of the stale period that a live marker ends, or that a stale marker continues.
[[nodiscard]] inline Update make_freshness_marker(bool is_live, std::string_view stale_cause = {}) noexcept {
  Update marker{.kind = is_live ? kLiveMarker : kStaleMarker};
  marker.symbol = Symbol::parse(stale_cause).value_or(Symbol{});
  return marker;
}

// Empty if the marker has none. It refers to `marker`.
[[nodiscard]] inline std::string_view get_stale_cause(const Update& marker) noexcept {
  return marker.symbol.get_text();
}

// For a replay: until the next live marker, no arrival time exceeds this one's time minus lag_ns. 0: no limit.
inline void set_arrival_lag(Update& live_marker, std::int64_t lag_ns) noexcept { live_marker.source_time_ns = lag_ns; }

[[nodiscard]] inline std::int64_t get_arrival_lag_ns(const Update& live_marker) noexcept {
  return live_marker.source_time_ns;
}

// `kind` is kPositionMarker or kSnapshotBeginMarker.
[[nodiscard]] inline Update make_position_marker(UpdateKind kind, const ReaderPosition& position) noexcept {
  Update marker{.kind = kind};
  marker.payload_words = {position.epoch.counter, position.epoch.incarnation, position.sequence};
  return marker;
}

[[nodiscard]] inline ReaderPosition get_marker_position(const Update& marker) noexcept {
  return {{marker.payload_words[0], marker.payload_words[1]}, marker.payload_words[2]};
}

[[nodiscard]] inline Update make_snapshot_end_marker(const FeedPosition& position,
                                                     std::optional<GapCause> gap_cause) noexcept {
  Update marker{.kind = kSnapshotEndMarker};
  marker.payload_words = {position.session_id, position.next_sequence,
                          gap_cause ? static_cast<std::uint64_t>(*gap_cause) + 1 : 0};
  return marker;
}

[[nodiscard]] inline bool has_gap_cause(const Update& end_marker) noexcept { return end_marker.payload_words[2] != 0; }

// Empty also for a cause of a later release.
[[nodiscard]] inline std::optional<GapCause> find_gap_cause(const Update& end_marker) noexcept {
  const std::uint64_t value = end_marker.payload_words[2] - 1;
  if (value > static_cast<std::uint64_t>(GapCause::kSymbolChange)) return std::nullopt;
  return static_cast<GapCause>(value);
}

inline void set_gap_cause(Update& end_marker, GapCause cause) noexcept {
  end_marker.payload_words[2] = static_cast<std::uint64_t>(cause) + 1;
}

}  // namespace furlong
