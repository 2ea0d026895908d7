#pragma once

#include <cstdint>
#include <span>

#include "core/no_time.hpp"
#include "segment/record.hpp"

namespace furlong {

// Valid updates whose feed step is kFinalStep.
struct UpdateRun {
  // The values are feed steps.
  enum class Numbering : std::uint16_t {
    kOneEach = 0,             // Each update is the last of a message, from first_sequence on.
    kPartial = kPartialStep,  // They belong to the message first_sequence, which has more.
  };

  std::uint64_t first_sequence = 0;
  Numbering numbering = Numbering::kOneEach;
  std::span<const Update> updates;
};

// On this host's clock. Neither decreases in a session.
struct FeedTimes {
  std::int64_t arrival_ns = kNoTimeNs;  // Of the last message or heartbeat.
  std::int64_t origin_ns = kNoTimeNs;   // The state was current at this time. It is at most arrival_ns.
};

// Takes an admitted feed: each message once and in order, with every discontinuity explicit.
class FeedSink {
 public:
  virtual ~FeedSink() = default;

  // The feed is at FeedAdmission::get_position, with no instruments. Any earlier messages of the session are missing.
  virtual void start_session(std::int64_t now_ns) noexcept = 0;
  // Messages before next_sequence, or a call for it, are missing. If is_local, another publisher may have them,
  // unless FeedAdmission::get_reached_loss has risen.
  virtual void apply_gap(std::uint64_t next_sequence, bool is_local, std::int64_t now_ns) noexcept = 0;
  virtual void apply_updates(const UpdateRun& run, std::int64_t origin_time_ns) noexcept = 0;
  // True if its table has a feed gap that no snapshot has followed.
  [[nodiscard]] virtual bool needs_snapshot() const noexcept = 0;
  // True if it loses no state by skipping the messages up to the position of its host's segment.
  [[nodiscard]] virtual bool can_copy_stream() const noexcept { return true; }
  // Replaces a table that needs a snapshot by `updates`, which are not validated, and are exact at
  // FeedAdmission::get_position.
  virtual void load_snapshot(std::span<const Update> updates, std::int64_t now_ns) noexcept = 0;
  // Ends each call, also one without updates: the state is exact as of next_sequence and times.origin_ns.
  virtual void confirm_position(std::uint64_t next_sequence, const FeedTimes& times) noexcept = 0;
};

}  // namespace furlong
