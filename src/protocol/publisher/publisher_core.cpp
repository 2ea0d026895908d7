#include "protocol/publisher/publisher_core.hpp"

#include <utility>

namespace furlong {
namespace {

// An arrival time further ahead than this is on another clock, and would keep prices fresh forever.
constexpr std::int64_t kMaxArrivalLeadNs = kSecondNs;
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
      heartbeat_interval_ns_(std::min(context.config.max_age_ns / 8, kMillisecondNs)) {
  if (is_sole() && std::ranges::count_if(context.config.hosts, &HostConfig::is_recovery) > 1) {
    listening_end_ns_ = now_ns + context.config.takeover_timeout_ns;
  }
}

PublishResult PublisherCore::validate_message(const FeedMessage& message, std::int64_t now_ns) const noexcept {
  if (message.first_sequence == 0 || message.first_sequence >= kMaxSequence) return PublishResult::kInvalidSequence;
  if (message.arrival_time_ns > now_ns + kMaxArrivalLeadNs || message.arrival_time_ns <= -kMaxTimeNs) {
    return PublishResult::kInvalidArrivalTime;
  }
  const std::uint32_t max_instruments = context_.config.max_instruments;
  for (const Update& update : message.updates) {
    const bool is_price = update.kind == UpdateKind::kQuote || update.kind == UpdateKind::kTrade;
    if (is_price && update.instrument_id < max_instruments) [[likely]]
      continue;
    if (const PublishResult result = validate_update(update, max_instruments); result != PublishResult::kAccepted) {
      return result;
    }
  }
  return PublishResult::kAccepted;
}

PublishResult PublisherCore::publish(const FeedMessage& message, std::int64_t now_ns) noexcept {
  if (const PublishResult result = validate_message(message, now_ns); result != PublishResult::kAccepted) [[unlikely]] {
    context_.counters[Counter::kUpdatesRejected].add(message.updates.size());
    return result;
  }
  const std::int64_t origin_time_ns = std::min(message.arrival_time_ns, now_ns);
  if (!is_active_ || get_feed_position() != FeedPosition{message.session_id, message.first_sequence}) [[unlikely]] {
    align_feed(message, origin_time_ns);
  }
  feed_arrival_ns_ = std::max(feed_arrival_ns_, origin_time_ns);

  // A repeat of what is already applied says nothing about the present, so it is no heartbeat either.
  const std::uint64_t repeat_count = get_feed_position().next_sequence - message.first_sequence;
  if (repeat_count != 0 && repeat_count >= message.updates.size()) return PublishResult::kAccepted;
  if (is_active_) {
    write_updates(message.updates.subspan(repeat_count), origin_time_ns);
  } else {
    shadow_.apply(message.updates.subspan(repeat_count));
  }
  return PublishResult::kAccepted;
}

// Brings the feed position to message.first_sequence or beyond, in message's session.
void PublisherCore::align_feed(const FeedMessage& message, std::int64_t origin_time_ns) noexcept {
  // A standby that starts in mid-session has missed nothing that the stream lacks.
  const bool is_joining = !has_session_ && !is_active_ && !is_sole();
  if (!std::exchange(has_session_, true) || get_feed_position().session_id != message.session_id) {
    shadow_.start_session(message.session_id);
    if (is_active_) start_epoch();
  }
  if (const std::uint64_t next_sequence = get_feed_position().next_sequence; message.first_sequence > next_sequence) {
    Update update{.kind = UpdateKind::kFeedGap};
    update.payload_words = {next_sequence, message.first_sequence, 0};
    if (!is_joining) context_.counters[Counter::kFeedGaps].add();
    if (is_active_) {
      write_updates({&update, 1}, origin_time_ns);
    } else {
      shadow_.apply_gap(update);
    }
  }
  if (!is_active_ && is_sole()) take_over();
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
  if (!has_session_ || is_sole()) return;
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
