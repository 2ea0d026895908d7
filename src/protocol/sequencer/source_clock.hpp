#pragma once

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
};

// Converts feed times to this host's clock, by an upper bound of the source's clock: the reply to a probe, or the wall
// clock plus max_clock_error_ns.
//
// Invariant: no message changes a bound, except that one which contradicts it ends it. So no result depends on the
// feed's earlier delays, and a restarted publisher gives the same ages.
class SourceClock {
 public:
  // At the local time time_ns, (this host's clock - the source's) was at least offset_ns.
  struct Bound {
    std::uint64_t session_id = 0;
    std::int64_t time_ns = kNoTimeNs;
    std::int64_t offset_ns = 0;
  };

  SourceClock(const ClusterConfig& config, const PublisherClocks& clocks, Counters& counters) noexcept
      : config_(config), clocks_(clocks), counters_(counters) {}

  void add_sample(const SourceClockSample& sample) noexcept;
  // The earliest local time at which a message with feed_time_ns can have reached any publisher's host, or
  // kUnboundedOriginNs. now_ns may be too early.
  [[nodiscard]] std::int64_t get_earliest_arrival_ns(std::uint64_t session_id, std::int64_t feed_time_ns,
                                                     std::int64_t now_ns) noexcept;
  // Of the session that had the last message.
  [[nodiscard]] const Bound& get_bound() const noexcept { return bound_; }
  // The earliest arrival by `bound`. A result after the present contradicts that bound.
  [[nodiscard]] static std::int64_t convert_feed_time(const ClusterConfig& config, const Bound& bound,
                                                      std::int64_t feed_time_ns) noexcept;

 private:
  // The earliest local time at which the source's clock can show source_time_ns.
  [[nodiscard]] static std::int64_t convert_time(const ClusterConfig& config, const Bound& bound,
                                                 std::int64_t source_time_ns) noexcept;
  void read_wall_clock(std::uint64_t session_id) noexcept;

  const ClusterConfig& config_;
  const PublisherClocks& clocks_;
  Counters& counters_;
  Bound bound_;
  Bound next_bound_;  // Of another session, which may be the next.
};

}  // namespace furlong
