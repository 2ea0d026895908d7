#pragma once

#include "protocol/clock_estimator.hpp"
#include "protocol/message_decoder.hpp"
#include "protocol/receiver/server_directory.hpp"

namespace furlong {

// Probes the recovery servers for the publisher's clock: now and then all of them, and otherwise the one that then gave
// the tightest bound. The probes also fetch cookies, measure round trips, and tell the servers which epoch this host
// follows.
class ClockProber {
 public:
  ClockProber(const HostContext& context, ServerDirectory& servers) noexcept
      : context_(context), servers_(servers), estimator_(context.config.clock_drift_ppm) {}

  // Discards the bound, for another epoch or because it was wrong.
  void reset() noexcept;
  // Adds a known bound that was derived from the previous epoch's.
  void add_bound(const ClockBound& bound) noexcept {
    estimator_.add_sample(bound.valid_until_ns, bound.valid_until_ns - bound.offset_ns,
                          bound.valid_until_ns - bound.measured_ns);
  }
  // Probes often for a while, because a first sample is rarely a tight one.
  void accelerate() noexcept;

  // Each probe then names it, so the servers tell the publishers.
  void report_generation(std::uint64_t generation) noexcept { reported_generation_ = generation; }

  // needs_bound: readers are waiting for a bound, so ask every server if there is none.
  // origin_time_ns is the newest that they have, on the publisher's clock.
  void poll(const Epoch& epoch, bool needs_bound, std::int64_t origin_time_ns, std::int64_t now_ns) noexcept;
  // Returns whether the reply was a sample for `epoch`.
  bool on_reply(const Message& message, const Epoch& epoch, std::int64_t now_ns) noexcept;

  [[nodiscard]] const ClockEstimator& get_estimator() const noexcept { return estimator_; }

 private:
  [[nodiscard]] bool can_skip_probe(std::int64_t origin_time_ns, std::int64_t now_ns) const noexcept;
  void send_probe(std::uint32_t host_index, Port port, const Epoch& epoch, std::int64_t now_ns) noexcept;
  [[nodiscard]] PathCounters& find_server_path(std::uint32_t host_index) const noexcept;
  void probe_source(const Epoch& epoch, std::int64_t now_ns) noexcept;
  void probe_all(const Epoch& epoch, std::int64_t now_ns) noexcept;
  [[nodiscard]] std::uint64_t get_nonce() const noexcept {
    return derive_secret(context_.random_seed, kMaxSequence + reset_count_);
  }

  HostContext context_;
  ServerDirectory& servers_;
  ClockEstimator estimator_;
  std::uint64_t reported_generation_ = 0;
  std::uint64_t reset_count_ = 0;
  std::uint64_t probe_count_ = 0;
  std::int64_t interval_ns_ = kMillisecondNs;
  std::int64_t next_probe_ns_ = kNoTimeNs;
  std::int64_t last_sample_ns_ = kNoTimeNs;  // The send time of the newest probe that gave a sample.
  std::int64_t next_pair_ns_ = kNoTimeNs;
  std::optional<std::uint32_t> source_index_;  // The server with the tightest sample since the last probe_all.
  std::int64_t source_offset_ns_ = 0;
  bool is_sample_pending_ = false;
  bool is_second_probe_due_ = false;
};

}  // namespace furlong
