#pragma once

#include "protocol/host_context.hpp"
#include "protocol/sequencer/feed_admission.hpp"

namespace furlong {

// A loss that one handler states has no feed sequence of its own, so no other handler can supply it. Publishers
// therefore exchange their stated sequences, and each keeps the highest of its session.
//
// Invariant: a stated sequence never decreases within a session, and it is that of some handler's statement, or that of
// a feed gap which the stream has had since one.
class StatedLossExchange {
 public:
  // The arguments must outlive this object.
  StatedLossExchange(const HostContext& context, FeedAdmission& admission) : context_(context), admission_(admission) {}

  // Tells the other publishers at once of a new stated sequence, and then repeatedly, for lost datagrams and restarts.
  void announce_loss(std::int64_t now_ns) noexcept {
    const std::uint64_t sequence = admission_.get_stated_sequence();
    if (sequence == 0 || (sequence == announced_sequence_ && now_ns < next_announcement_ns_)) return;
    const auto [generation, position] = admission_.get_version();
    if (position.session_id == 0 || is_private_session(position.session_id) ||
        marked_loss_ == FeedPosition{position.session_id, sequence})
      return;
    announced_sequence_ = sequence;
    next_announcement_ns_ = now_ns + kAnnouncementIntervalNs;
    const ProbeMessage probe{.nonce = position.session_id,
                             .feed_generation = generation,
                             .purpose = ProbePurpose::kStatedLoss,
                             .feed_sequence = sequence};
    for (std::uint32_t host_index = 0; host_index < context_.config.hosts.size(); ++host_index) {
      if (host_index != context_.host_index && context_.config.hosts[host_index].is_publisher)
        context_.send_message(host_index, Port::kWriter, probe);
    }
  }

  // True if `probe` has raised the stated sequence.
  [[nodiscard]] bool adopt_loss(const ProbeMessage& probe) noexcept {
    if (probe.purpose != ProbePurpose::kStatedLoss || !is_own_session(probe.feed_generation, probe.nonce) ||
        probe.feed_sequence <= admission_.get_stated_sequence()) {
      return false;
    }
    admission_.raise_stated_sequence(probe.feed_sequence);
    return true;
  }

  // The mark in a host's segment outlasts every publisher. It has no sequence, but that segment's last feed gap is no
  // earlier. That bound is not announced, since a table between the two is exact.
  void adopt_loss(const StreamState& segment) noexcept {
    adopt_mark(segment.feed_mark, segment.feed_generation, {segment.feed_session_id, segment.coverage.complete_from});
  }
  // A standby with a more complete table takes over without installing the stream's.
  void adopt_loss(const StatusMessage& status) noexcept {
    adopt_mark(status.feed_mark, status.feed_generation,
               {status.feed_position.session_id, status.coverage.complete_from});
  }

 private:
  static constexpr std::int64_t kAnnouncementIntervalNs = 5 * kMillisecondNs;

  void adopt_mark(const FeedMark& mark, std::uint64_t generation, const FeedPosition& last_gap) noexcept {
    if (mark.has_stated_loss != 0 && admission_.get_stated_sequence() == 0 &&
        is_own_session(generation, last_gap.session_id)) [[unlikely]] {
      admission_.raise_stated_sequence(last_gap.next_sequence);
      marked_loss_ = last_gap;
    }
  }
  [[nodiscard]] bool is_own_session(std::uint64_t generation, std::uint64_t session_id) const noexcept {
    return generation == admission_.get_version().generation && session_id == admission_.get_position().session_id;
  }

  const HostContext& context_;
  FeedAdmission& admission_;
  FeedPosition marked_loss_;
  std::uint64_t announced_sequence_ = 0;
  std::int64_t next_announcement_ns_ = 0;
};

}  // namespace furlong
