#include "protocol/publisher/publisher_core.hpp"

#include <utility>

namespace furlong {
namespace {

// Copying the table delays the standby's own readers, so a lossy feed must not cause one copy for each gap.
constexpr std::int64_t kImprovementIntervalNs = 100 * kMillisecondNs;
// A request that no standby took up must not surprise one that starts later.
constexpr std::int64_t kHandoverTimeoutNs = kSecondNs;

}  // namespace

PublisherCore::PublisherCore(const HostContext& context, SegmentWriter& writer, Options options, std::int64_t now_ns)
    : context_(context),
      writer_(writer),
      options_(std::move(options)),
      decoder_(context.config, context.counters),
      receiver_(context, writer),
      policy_(context, receiver_, writer),
      shadow_(context.config, options_.first_sequence),
      admission_(context.config, context.counters, *this),
      heartbeat_interval_ns_(std::min(context.config.max_age_ns / 8, kMillisecondNs)) {
  if (is_sole() && std::ranges::count_if(context.config.hosts, &HostConfig::is_recovery) > 1) {
    listening_end_ns_ = now_ns + context.config.takeover_timeout_ns;
  }
}

void PublisherCore::start_session(std::uint64_t session_id) noexcept {
  shadow_.start_session(session_id);
  if (is_active_) start_epoch();
}

// A standby's state is ahead of its own feed after it has copied the stream's.
void PublisherCore::apply_gap(const Update& feed_gap, std::int64_t origin_time_ns) noexcept {
  Update update = feed_gap;
  update.feed_gap.first_missing_sequence = get_feed_position().next_sequence;
  if (update.feed_gap.next_sequence <= update.feed_gap.first_missing_sequence) return;
  // A standby that starts in mid-session has missed nothing that the stream lacks.
  if (has_feed_message_ || is_sole()) context_.counters[Counter::kFeedGaps].add();
  if (is_active_) {
    write_updates({&update, 1}, origin_time_ns);
  } else {
    shadow_.apply_gap(update);
  }
}

void PublisherCore::apply_updates(std::uint64_t first_sequence, std::span<const Update> updates,
                                  std::int64_t origin_time_ns) noexcept {
  if (!is_active_ && is_sole()) [[unlikely]]
    take_over();
  has_feed_message_ = true;
  feed_arrival_ns_ = std::max(feed_arrival_ns_, origin_time_ns);

  // What the state includes already says nothing about the present, so it is no heartbeat either.
  const std::uint64_t included_count = get_feed_position().next_sequence - first_sequence;
  if (included_count != 0 && included_count >= updates.size()) return;
  if (is_active_) {
    write_updates(updates.subspan(included_count), origin_time_ns);
  } else {
    shadow_.apply(updates.subspan(included_count));
  }
}

void PublisherCore::write_updates(std::span<const Update> updates, std::int64_t origin_time_ns) noexcept {
  if (updates.empty()) {
    if (origin_time_ns - writer_.get_state().origin_time_ns < heartbeat_interval_ns_) return;
    writer_.append_heartbeat(origin_time_ns);
  }
  writer_.append_updates(updates, origin_time_ns);
  writer_.commit();
  context_.counters[Counter::kUpdatesPublished].add(updates.size());
  context_.counters[Counter::kSequence].set(writer_.get_state().next_sequence - 1);
}

void PublisherCore::on_datagrams(const DatagramBatch& batch, const Endpoint& source, std::int64_t now_ns) noexcept {
  const auto on_message = [&](const Message& message) {
    if (message.type == MessageType::kStatus) on_status(message, now_ns);
  };
  if (!is_active_) {
    receiver_.on_datagrams(batch, source, now_ns, on_message);
    return;
  }
  decoder_.visit_messages(batch, source, on_message);
  if (highest_epoch_ > writer_.get_state().epoch) step_down(now_ns);
}

void PublisherCore::on_status(const Message& message, std::int64_t now_ns) noexcept {
  highest_epoch_ = std::max({highest_epoch_, message.epoch, message.read<StatusMessage>().highest_epoch});
  if (!is_active_) policy_.on_status(message, get_feed_position(), now_ns);
}

void PublisherCore::poll(std::int64_t now_ns) noexcept {
  if (!is_active_) {
    poll_standby(now_ns);
  } else if (now_ns >= handover_end_ns_) {
    writer_.set_flags(kOriginFlag);
    writer_.commit();
  }
}

void PublisherCore::poll_standby(std::int64_t now_ns) noexcept {
  receiver_.poll(now_ns);
  if (!has_feed_message_ || is_sole()) return;
  const bool can_improve = shadow_.has_own_gap() && shadow_.can_improve_from(writer_);
  const bool can_cover = !shadow_.has_own_gap() || can_improve;
  if (can_improve && receiver_.is_synchronized() && now_ns >= next_improvement_ns_) {
    next_improvement_ns_ = now_ns + kImprovementIntervalNs;
    shadow_.improve_from(writer_);
  }
  const bool is_feed_live = now_ns - feed_arrival_ns_ < context_.config.takeover_timeout_ns;
  context_.counters[Counter::kIsStandbyReady].set(can_cover && is_feed_live ? 1 : 0);
  if (policy_.is_takeover_due({get_feed_position(), feed_arrival_ns_, can_cover}, now_ns)) take_over();
}

void PublisherCore::request_handover(std::int64_t now_ns) noexcept {
  if (!is_active_) return;
  handover_end_ns_ = now_ns + kHandoverTimeoutNs;
  writer_.set_flags(kOriginFlag | kHandoverFlag);
  writer_.commit();
}

void PublisherCore::take_over() noexcept {
  if (shadow_.can_improve_from(writer_)) shadow_.improve_from(writer_);
  start_epoch();
  is_active_ = true;
  context_.counters[Counter::kIsActive].set(1);
  context_.counters[Counter::kIsStandbyReady].set(0);
}

void PublisherCore::start_epoch() noexcept {
  const std::uint64_t highest_counter = std::max(highest_epoch_.counter, receiver_.get_epoch().counter);
  const std::uint64_t counter = std::max(highest_counter + 1, options_.get_wall_time_ms());
  highest_epoch_ = {counter, derive_secret(~context_.random_seed, counter)};
  shadow_.install(writer_, highest_epoch_);
  context_.counters[Counter::kTakeovers].add();
  context_.counters[Counter::kEpochCounter].set(counter);
}

void PublisherCore::step_down(std::int64_t now_ns) noexcept {
  shadow_.restart_from(writer_);
  is_active_ = false;
  receiver_.follow(highest_epoch_);
  policy_.on_step_down(now_ns);
  context_.counters[Counter::kIsActive].set(0);
  context_.counters[Counter::kStepDowns].add();
}

}  // namespace furlong
