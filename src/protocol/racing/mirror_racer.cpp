#include "protocol/racing/mirror_racer.hpp"

namespace furlong {

MirrorRacer::MirrorRacer(const ClusterConfig& config, std::uint32_t host_index, RacingWriter& writer)
    : writer_(writer), decoder_(config, host_index, *decoder_counters_) {}

bool MirrorRacer::on_datagrams(const DatagramBatch& batch, const Endpoint& source, std::int64_t now_ns) noexcept {
  bool is_appended = true;
  decoder_.visit_messages(batch, source, [&](const Message& message) {
    if (message.type == MessageType::kLive) is_appended = append_data(DataMessage(message), now_ns) && is_appended;
  });
  return is_appended;
}

bool MirrorRacer::append_data(const DataMessage& data, std::int64_t now_ns) noexcept {
  const DataHeader& header = data.get_header();
  const std::span<const TimedUpdate> updates = data.get_updates(header.first_sequence);
  constexpr std::int64_t kMaxAgeNs = 10 * kSecondNs;  // Also excludes an unknown origin time.
  std::int64_t lead_ns = 0;
  bool is_bound_expired = false;
  const auto locate = [&](const RaceTerms& terms) -> std::optional<RaceInput> {
    const StreamState& state = terms.state;
    if (!terms.clock || header.header.epoch != state.epoch) return std::nullopt;
    if (state.clock_bound.is_known()) {
      // The Receiver resets the bound for data from the future.
      const std::int64_t age_ns = now_ns - (header.base.origin_time_ns + state.clock_bound.offset_ns);
      if (age_ns < 0 || age_ns > kMaxAgeNs) return std::nullopt;
      // As there, an old update's bound must hold as far ahead as the update is old.
      lead_ns = age_ns > kClockBoundHorizonNs ? age_ns : 0;
      is_bound_expired = now_ns + lead_ns > writer_.get_clock_bound_end_ns();
      if (is_bound_expired) return std::nullopt;
    }
    return RaceInput{header.first_sequence, updates.empty() ? header.base.origin_time_ns : kNoTimeNs};
  };
  const auto append = [&] {
    if (updates.empty()) return writer_.append_heartbeat(Racer::kHelper, locate, 1);
    return writer_.append_updates(Racer::kHelper, locate, updates.size(),
                                  [&](std::uint64_t index) -> const TimedUpdate& { return updates[index]; });
  };
  return append() ||
         (is_bound_expired &&
          writer_.renew_clock_bound(now_ns + lead_ns, now_ns + std::max(2 * lead_ns, kClockBoundHorizonNs)) &&
          append());
}

}  // namespace furlong
