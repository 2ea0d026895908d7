#pragma once

#include <array>
#include <cstdint>
#include <functional>

#include "metrics/counters.hpp"
#include "protocol/cluster_config.hpp"
#include "wire/wire.hpp"

namespace furlong {

// The origin time of a message whose age has no bound. Unlike kNoTimeNs, it can be incremented.
inline constexpr std::int64_t kUnboundedOriginNs = -kMaxTimeNs / 2;

struct PublisherClocks {
  std::function<std::int64_t()> get_time_ns;
  std::function<std::int64_t()> get_wall_time_ns;
};

// The source read its clock after it had received a probe, which left this host at probe_time_ns.
struct SourceClockSample {
  std::int64_t session_start_ns = 0;
  std::int64_t probe_time_ns = 0;
  std::int64_t source_time_ns = 0;
  std::int64_t max_rounding_ns = 0;  // By how much source_time_ns can be rounded down.

  // A lower bound of (this host's clock - the source's).
  [[nodiscard]] std::int64_t get_offset_ns() const noexcept { return probe_time_ns - source_time_ns - max_rounding_ns; }
};

// Converts feed times to this host's clock, by an upper bound of the source's clock: the reply to a probe, or the wall
// clock plus max_clock_error_ns.
//
// Invariant: a bound applies only to feed times for which it held. If the bounded clock falls back by more than drift,
// the times that it may have shown before keep the earlier offset. No message tightens a bound, except that it can show
// a wall clock's step of over kMaxCommonStepNs to be a correction of this host alone.
class SourceClock {
 public:
  // A leap second, and a margin. After a step back, the feed times that the wall clock repeats are not fresh.
  static constexpr std::int64_t kMaxCommonStepNs = 1100 * kMillisecondNs;

  // At the local time time_ns, (this host's clock - the source's) was at least offset_ns.
  struct Bound {
    std::uint64_t session_id = 0;
    std::int64_t time_ns = kNoTimeNs;
    std::int64_t offset_ns = 0;
  };

  SourceClock(const ClusterConfig& config, const PublisherClocks& clocks, Counters& counters) noexcept
      : config_(config), clocks_(clocks), counters_(counters) {}

  void add_sample(const SourceClockSample& sample) noexcept;
  // Reads the wall clock if that is due. A step between two readings counts as drift as far as drift explains it.
  void poll_wall_clock(std::int64_t now_ns) noexcept;
  // The earliest local time at which a message with feed_time_ns can have reached any publisher's host, or
  // kUnboundedOriginNs. now_ns may be too early.
  [[nodiscard]] std::int64_t get_earliest_arrival_ns(std::uint64_t session_id, std::int64_t feed_time_ns,
                                                     std::int64_t now_ns) noexcept;
  // For the last message's session, from its feed time on. Its session_id is 0 if there is none.
  [[nodiscard]] Bound get_bound() const noexcept;
  // The earliest arrival by `bound`. A result after the present contradicts that bound.
  [[nodiscard]] static std::int64_t convert_feed_time(const ClusterConfig& config, const Bound& bound,
                                                      std::int64_t feed_time_ns) noexcept;

 private:
  static constexpr std::size_t kMaxSessionCount = 8;

  // The source's clock may have shown any time up to end_time_ns while the offset was that low.
  struct EarlierOffset {
    std::int64_t end_time_ns = kNoTimeNs;
    std::int64_t offset_ns = kMaxTimeNs;
  };

  struct Session {
    Bound bound;                     // Its time_ns is kNoTimeNs if there is none.
    std::int64_t round_trip_ns = 0;  // Of the sample that gave the bound, plus its rounding.
    std::int64_t source_time_ns = 0;
    std::int64_t last_sample_ns = kNoTimeNs;
    // The second one collects all steps until the feed times have passed the first.
    std::array<EarlierOffset, 2> earlier_offsets;
    // The last feed time that was ahead of the bound. A source repeats it while its clock is below its running maximum.
    std::int64_t contradicted_time_ns = kNoTimeNs;

    void keep_offset(const EarlierOffset& earlier) noexcept;
    void release_offsets(std::int64_t feed_time_ns) noexcept;
    [[nodiscard]] Bound get_loosest_bound() const noexcept;
  };

  // The earliest local time at which the source's clock can show source_time_ns.
  [[nodiscard]] static std::int64_t convert_time(const ClusterConfig& config, const Bound& bound,
                                                 std::int64_t source_time_ns) noexcept;
  [[nodiscard]] Session* find_session(std::uint64_t session_id) noexcept;
  void read_wall_clock() noexcept;
  void accept_correction() noexcept;

  const ClusterConfig& config_;
  const PublisherClocks& clocks_;
  Counters& counters_;
  // The first had the last message. It is the only one of a declared clock, whose bound is the same for all sessions.
  std::array<Session, kMaxSessionCount> sessions_;
  std::int64_t next_wall_reading_ns_ = kNoTimeNs;
  std::int64_t step_time_ns_ = 0;  // Of the wall clock's last step back, on the clock after it.
};

}  // namespace furlong
