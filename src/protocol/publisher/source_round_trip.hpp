#pragma once

#include <cstdint>

#include "protocol/cluster_config.hpp"
#include "segment/stream_state.hpp"

namespace furlong {

// Follows the source's clock by the replies to clock probes, so that drift cannot explain a lasting delay of the feed.
//
// A reply gives an upper bound of that clock, and the proven time is a lower one. Their difference is the round trip of
// a probe and a message. While the probes' latency is constant, the upper bound less the best round trip is the feed
// time of a message with the best delay. All times are of the source's clock, except now_ns.
//
// Slower probes and a step forward of that clock both raise the replies' upper bound. Only the former adds to a reply's
// latency, which the local clock measures.
class SourceRoundTrip {
 public:
  static constexpr std::int64_t kUnknownNs = INT64_MAX;

  struct Sample {
    std::int64_t now_ns = 0;
    std::int64_t upper_time_ns = 0;
    std::int64_t proven_time_ns = 0;
    bool has_new_proof = false;            // A message or a mark has raised the proven time since the last sample.
    std::int64_t latency_ns = kUnknownNs;  // From the probe's departure to its reply's arrival.
  };

  // Returns what the proven time should be at least, or kNoTimeNs.
  [[nodiscard]] std::int64_t add_sample(const ClusterConfig& config, const Sample& sample) noexcept;
  // For the first reply after a step of the source's clock, which changes no round trip. Returns as add_sample.
  [[nodiscard]] std::int64_t add_sample_after_step(const ClusterConfig& config, const Sample& sample) noexcept;
  // Ends the bound once the feed has flowed for long without any reply. Its messages then show a new delay, and the
  // loose bound would take slower replies for one. After an outage of the feed too, only the bound can show a delay.
  void record_message(const ClusterConfig& config, std::int64_t now_ns) noexcept;

  // The lowest that has been measured. The feed's best delay is no longer than that.
  [[nodiscard]] std::int64_t get_min_round_trip_ns() const noexcept { return min_round_trip_ns_; }

 private:
  // Over bound_latency_ns_, or 0 if either is unknown.
  [[nodiscard]] std::int64_t get_added_latency_ns(const Sample& sample) const noexcept;
  // Whether the replies, up to `sample`, show a step forward. excess_ns is its upper time less the bound.
  [[nodiscard]] bool detect_step(const ClusterConfig& config, const Sample& sample, std::int64_t excess_ns) noexcept;
  // Sets the bound to probe_delay_ns below the upper time of `sample`. Returns as add_sample.
  [[nodiscard]] std::int64_t move_bound(const ClusterConfig& config, const Sample& sample,
                                        std::int64_t probe_delay_ns) noexcept;

  std::int64_t upper_offset_ns_ =
      kNoTimeNs;  // The tightest bound, from a local clock that runs fast by the drift limit.
  std::int64_t round_trip_ns_ = kUnknownNs;  // With the probes' present latency.
  std::int64_t min_round_trip_ns_ = kUnknownNs;
  std::int64_t proven_round_trip_ns_ = kUnknownNs;  // The lowest at a new proof, which no result of add_sample is.
  std::int64_t slow_since_ns_ = kNoTimeNs;          // Every reply since this local time was far above the bound.
  std::int64_t min_slow_excess_ns_ = 0;             // Of those replies, over the bound.
  std::int64_t bound_latency_ns_ = kUnknownNs;      // Of the last other reply, less its excess over the bound.
  std::int64_t last_latency_ns_ = kUnknownNs;
  std::int64_t last_excess_ns_ = 0;
  std::int64_t steady_count_ = 0;        // Of consecutive replies within the margin of their predecessor's latency.
  std::int64_t unexplained_count_ = 0;   // Of consecutive replies with more excess than added latency.
  std::int64_t agreeing_count_ = 0;      // Of consecutive replies within the margin of the bound.
  std::int64_t message_ns_ = kNoTimeNs;  // The local time of the last record_message.
  std::int64_t unanswered_ns_ = 0;       // How long the feed has flowed since the last reply.
  bool has_raised_proven_time_ = false;  // Since the last new proof, or change of the probes' latency.
};

}  // namespace furlong
