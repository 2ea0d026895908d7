#include "protocol/publisher/takeover_policy.hpp"

namespace furlong {
namespace {

// In units of the takeover timeout. With the default of 50 ms, the longest wait after a crash is 375 ms.
constexpr std::int64_t kUncoveredFactor = 3;  // Lets a standby that would lose no state go first.
constexpr std::int64_t kMaxBackoffFactor = 4;
constexpr std::int64_t kUndeliveredFactor = 8;
constexpr std::int64_t kBackoffMemoryFactor = 20;

}  // namespace

TakeoverPolicy::TakeoverPolicy(const HostContext& context, const Receiver& receiver, const SegmentWriter& writer)
    : context_(context), receiver_(receiver), writer_(writer) {
  for (std::uint32_t index = 0; index < context.config.hosts.size(); ++index) {
    if (context.config.hosts[index].is_publisher) publishers_.push_back(index);
  }
}

void TakeoverPolicy::track_epoch(const FeedPosition& own_feed) noexcept {
  if (epoch_ == receiver_.get_epoch()) return;
  epoch_ = receiver_.get_epoch();
  published_ = {};
  published_.restart(own_feed);
  delivered_ = published_;
  handover_request_ns_ = kNoTimeNs;
}

void TakeoverPolicy::on_status(const Message& message, const FeedPosition& own_feed, std::int64_t now_ns) noexcept {
  if (message.host_index == context_.host_index) own_server_heard_ns_ = now_ns;
  track_epoch(own_feed);
  if (message.epoch != epoch_) return;
  const auto status = message.read<StatusMessage>();
  published_.on_progress(status.origin_time_ns, status.feed_position, own_feed);
  if ((status.flags & kOriginFlag) == 0) delivered_.on_progress(status.origin_time_ns, status.feed_position, own_feed);
  if ((status.flags & kHandoverFlag) != 0) handover_request_ns_ = now_ns;
}

void TakeoverPolicy::on_step_down(std::int64_t now_ns) noexcept {
  const std::int64_t timeout_ns = context_.config.takeover_timeout_ns;
  const bool is_repeated = now_ns - step_down_ns_ < kBackoffMemoryFactor * timeout_ns;
  backoff_ns_ = is_repeated ? std::clamp(2 * backoff_ns_, timeout_ns, kMaxBackoffFactor * timeout_ns) : 0;
  step_down_ns_ = now_ns;
}

// Standbys wait in the order of the configuration, so that they rarely start epochs at the same time.
std::int64_t TakeoverPolicy::get_rank() const noexcept {
  return std::ranges::count_if(
      publishers_, [&](std::uint32_t index) { return index < context_.host_index && index != receiver_.get_root(); });
}

bool TakeoverPolicy::is_takeover_due(const Situation& situation, std::int64_t now_ns) noexcept {
  const std::int64_t timeout_ns = context_.config.takeover_timeout_ns;
  // Time during which this process did not run says nothing about the stream.
  const std::int64_t elapsed_ns = std::min(now_ns - std::exchange(last_check_ns_, now_ns), timeout_ns / 5);
  track_epoch(situation.own_feed);
  const bool has_feed_advanced =
      std::exchange(feed_arrival_ns_, situation.feed_arrival_ns) != situation.feed_arrival_ns;
  feed_silence_ns_ = has_feed_advanced ? 0 : feed_silence_ns_ + elapsed_ns;
  if (now_ns - situation.feed_arrival_ns > timeout_ns / 2) {
    // A pause of this process also makes the feed look old. It only suspends the measurement, because a standby that
    // is paused often would otherwise never take over.
    if (feed_silence_ns_ > timeout_ns / 2) {
      published_.restart(situation.own_feed);
      delivered_.restart(situation.own_feed);
    }
    return false;
  }
  published_.add_time(elapsed_ns);
  delivered_.add_time(elapsed_ns);
  if (receiver_.is_synchronized()) {
    const StreamState& state = writer_.get_state();
    published_.on_progress(state.origin_time_ns, state.get_feed_position(), situation.own_feed);
    delivered_.on_progress(state.origin_time_ns, state.get_feed_position(), situation.own_feed);
  }
  // A new epoch helps the other hosts only if this host's server is up and the transfer is not merely slow.
  if (now_ns - own_server_heard_ns_ > timeout_ns || now_ns - receiver_.get_last_recovery_ns() < timeout_ns) {
    delivered_.restart(situation.own_feed);
  }

  if (now_ns - step_down_ns_ > kBackoffMemoryFactor * timeout_ns) backoff_ns_ = 0;
  const std::int64_t delay_ns = backoff_ns_ + get_rank() * timeout_ns / 2;
  if (situation.can_cover && get_rank() == 0 && now_ns - handover_request_ns_ < timeout_ns) return true;
  return published_.get_stall_ns() >= delay_ns + (situation.can_cover ? 1 : kUncoveredFactor) * timeout_ns ||
         delivered_.get_stall_ns() >= delay_ns + kUndeliveredFactor * timeout_ns;
}

}  // namespace furlong
