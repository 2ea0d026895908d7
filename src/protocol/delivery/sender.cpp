#include "protocol/delivery/sender.hpp"

#include "protocol/status_message.hpp"

namespace furlong {
namespace {

// While the feed is silent, the last heartbeat is repeated with its old origin time. That makes nothing fresh, but
// reveals tail loss and tells new hosts the epoch.
// The first repeat follows within about a round trip, and later ones at growing intervals.
constexpr std::int64_t kMinRepeatIntervalNs = 25 * kMicrosecondNs;  // For each destination, since each costs a send.
constexpr std::int64_t kMaxRepeatIntervalNs = 5 * kMillisecondNs;
constexpr std::int64_t kMaxRepeatedSendAgeNs = 150 * kMicrosecondNs;  // A repair would arrive first.
constexpr std::int64_t kHeadCheckIntervalNs = 200 * kMicrosecondNs;
// The longest that a second copy waits for a newer update. A host whose other path is dead waits as much longer.
constexpr std::int64_t kMaxHoldNs = 25 * kMicrosecondNs;
constexpr std::uint64_t kPrefetchDistance = 64;

// The link's batches are cut into fragments anyway, so larger datagrams inside them only save headers.
ClusterConfig make_link_encoder_config(ClusterConfig config) {
  config.mtu = 9000;
  return config;
}

}  // namespace

Sender::Sender(const HostContext& context, const SegmentView& view, std::size_t path_index, PathRace* race)
    : context_(context),
      view_(view),
      path_index_(path_index),
      race_(race),
      decoder_(context.config, context.host_index, *decoder_counters_),
      encoder_(context.config.is_link() ? make_link_encoder_config(context.config) : context.config) {
  destinations_.reserve(ClusterConfig::kMaxHostCount);
}

void Sender::select_destinations() noexcept {
  const ClusterConfig& config = context_.config;
  destinations_.clear();
  if (config.transport == TransportKind::kMulticast) {
    const std::uint32_t group = path_index_ == 0 ? config.live_group : config.mirror_group;
    destinations_.push_back({config.get_endpoint(group, Port::kLive)});
    return;
  }
  for (const HostConfig& host : config.hosts) {
    if (&host != &context_.get_host() &&
        (config.is_link() ? subscriptions_.contains(host.address) : config.takes_live_data(host)))
      destinations_.push_back({config.get_endpoint(host.address, Port::kLive)});
  }
}

void Sender::on_datagrams(const DatagramBatch& batch, const Endpoint& source, std::int64_t now_ns) noexcept {
  std::uint64_t valid_count = 0;
  decoder_.visit_messages(batch, source, [&](const Message& message) {
    ++valid_count;
    if (message.type != MessageType::kProbe) return;
    if (const auto probe = message.read<ProbeMessage>(); probe.purpose == ProbePurpose::kReceipt) {
      shard_sender_.on_receipt(probe, now_ns);
    } else if (probe.purpose == ProbePurpose::kSubscription) {
      if (!context_.config.is_link()) return;
      shard_sender_.skip_batch_numbers(probe.batch_end_number);
      if (subscriptions_.update_subscription(source.address, probe.nonce, now_ns)) select_destinations();
    } else if (probe.purpose < ProbePurpose::kLossReport) {
      answer_probe(context_, message, state_, {}, now_ns);
    } else if (state_ && message.epoch == state_->epoch) {
      redundancy_.on_report(message.host_index, probe, now_ns);
    }
  });
  SharedValue& batch_count = (*decoder_counters_)[Counter::kDatagramsReceived];
  context_.counters[Counter::kSenderDatagramsDropped].add(batch_count.get() - valid_count);
  context_.counters[Counter::kSenderDatagramsReceived].add(batch_count.get());
  batch_count.set(0);
}

bool Sender::poll(std::int64_t now_ns) noexcept {
  if (context_.config.hosts.size() == 1) return false;
  if (context_.config.is_link() && !subscriptions_.expire_subscriptions(now_ns)) [[unlikely]] {
    stop();
    return false;
  }
  if (!state_ && now_ns >= next_head_check_ns_) {
    next_head_check_ns_ = now_ns + kHeadCheckIntervalNs;
    follow_head(now_ns);
  }
  if (state_ && batch_.bytes.empty() && is_batch_due(now_ns)) encode_batch(now_ns);
  const bool has_batch = !batch_.bytes.empty();
  if (has_batch && shard_sender_.is_active()) send_through_rotation(now_ns);
  if (!batch_.bytes.empty()) send_batch();
  if (state_) shard_sender_.poll(now_ns);
  if (!batch_.bytes.empty() && redundancy_.get_copy_count(now_ns) != 0) redundancy_.on_congestion(now_ns);
  if (state_ && now_ns >= next_announcement_ns_) {
    if (batch_.bytes.empty()) select_destinations();  // After a reload.
    next_announcement_ns_ = now_ns + get_announcement_interval_ns(context_.config);
    if (path_index_ == 0) {
      context_.counters[Counter::kRedundantCopies].set(redundancy_.get_copy_count(now_ns));
      if (!context_.config.is_relayed) announce_to_publishers(context_, state_, {}, true);
    }
    if (view_.is_slot_blocked(state_->ring_position, std::exchange(announced_cursor_, view_.load_cursor())) &&
        !is_holding_batch()) {
      state_.reset();
    }
  }
  return has_batch && batch_.bytes.empty();
}

// A closed window only slows a backlog, and not even that if the ring could overwrite it.
bool Sender::is_batch_due(std::int64_t now_ns) const noexcept {
  if (now_ns >= next_batch_ns_) return true;
  return has_backlog_ && (shard_sender_.is_window_open() ||
                          view_.is_reached(state_->ring_position + context_.get_host().ring_slots / 2));
}

// Receivers see the skipped sequences as a hole, and repair it or take a snapshot.
void Sender::follow_head(std::int64_t now_ns) noexcept {
  state_ = view_.read_head();
  if (state_ && (state_->flags & kOriginFlag) == 0 && !context_.config.is_relayed) state_.reset();
  if (batch_.bytes.empty()) select_destinations();
  announced_cursor_ = 0;
  drained_ns_ = now_ns;
  has_new_heartbeat_ = true;
  recent_sends_ = {};
  next_announcement_ns_ = kNoTimeNs;
  if (state_ && std::exchange(started_epoch_, state_->epoch) != state_->epoch) start_epoch(*state_, now_ns);
}

// The status precedes the data on the live path, so hosts know how to enter the epoch without asking.
void Sender::start_epoch(StreamState& state, std::int64_t now_ns) noexcept {
  shard_sender_.start_epoch(state.epoch, now_ns);
  next_batch_ns_ = next_heartbeat_ns_ = kNoTimeNs;
  if (context_.config.is_relayed) {
    // It continues after the epoch's record if it has sent all before that.
    const std::optional<StreamState> entry = std::exchange(epoch_entry_, std::nullopt);
    if (entry && entry->epoch_ring_position == state.epoch_ring_position) {
      const EpochStart epoch_start = state.epoch_start;
      state = *entry;
      state.epoch_start = epoch_start;
    }
  } else if (state.epoch_start.is_continuation()) {
    state.ring_position = state.epoch_ring_position;
    const FeedPosition position = view_.find_feed_position(state.ring_position).value_or(state.get_feed_position());
    state.next_sequence = state.epoch_start.get_first_sequence();
    state.set_feed_position(position);
    state.origin_time_ns = state.epoch_start.times.first_origin_time_ns;
  }
  const StatusMessage status = describe_segment(state, {});
  for (const Destination& destination : destinations_) context_.send_message(destination.endpoint, status);
}

// On a gateway it is only an estimate, which no age depends on.
std::int64_t Sender::get_publisher_time_ns(std::int64_t now_ns) const noexcept {
  if (!context_.config.is_relayed) [[likely]]
    return now_ns;
  return state_ && state_->clock_bound.is_known() ? now_ns - state_->clock_bound.offset_ns : kNoTimeNs;
}

void Sender::begin_data(std::int64_t now_ns) noexcept {
  encoder_.begin_data(MessageType::kLive, state_->epoch, context_.get_host().address, state_->flags,
                      get_publisher_time_ns(now_ns));
}

void Sender::encode_batch(std::int64_t now_ns) noexcept {
  // The interval starts after the send call, which can take longer than it.
  if (next_repeat_ns_ == kNoTimeNs) next_repeat_ns_ = now_ns + repeat_interval_ns_;
  std::int64_t interval_ns = kMinRepeatIntervalNs * (race_ ? 2 : std::ssize(destinations_));
  if (!is_holding_batch()) begin_data(now_ns);
  std::int64_t end_time_ns = context_.config.is_relayed ? kMaxTimeNs : now_ns;
  if (const std::size_t copy_count = redundancy_.get_copy_count(now_ns); copy_count != 0) [[unlikely]] {
    end_time_ns = std::max(end_time_ns, repeat_recent_updates(copy_count, now_ns));
  }
  const RecentSend send{state_->ring_position, now_ns};
  const bool is_continued = read_ring(end_time_ns);
  const std::int64_t max_wait_ns = now_ns - drained_ns_;
  if (was_idle_) drained_ns_ = now_ns;
  if (!is_continued) {
    state_.reset();
    next_head_check_ns_ = kNoTimeNs;
  } else if (!encoder_.is_empty()) {
    if (hold_batch(now_ns)) return;
    recent_sends_ = {send, recent_sends_.front()};
  } else if ((has_new_heartbeat_ && (now_ns >= next_heartbeat_ns_ || state_->flags != heartbeat_flags_)) ||
             now_ns >= next_repeat_ns_) {
    begin_data(now_ns);  // The flags may have changed.
    encoder_.add_heartbeat(state_->next_sequence, state_->origin_time_ns);
    has_new_heartbeat_ = false;
    heartbeat_flags_ = state_->flags;
    interval_ns = 3 * repeat_interval_ns_;
  }
  if (encoder_.is_empty()) return;
  hold_end_ns_ = kNoTimeNs;
  if (state_) next_batch_ns_ = pacer_.record_batch(state_->next_sequence, now_ns);
  has_backlog_ = shard_sender_.is_active() && encoder_.is_full();
  if (shard_sender_.is_active()) {
    next_batch_ns_ = has_backlog_ ? now_ns + ShardSender::kMaxBatchIntervalNs
                                  : std::max(next_batch_ns_, now_ns + shard_sender_.get_batch_interval_ns());
    next_heartbeat_ns_ = now_ns + std::min(context_.config.max_age_ns / 8, kMaxRepeatIntervalNs);
  }
  batch_ = encoder_.finish_data();
  if (path_index_ == 0) record_batch(max_wait_ns, now_ns);
  repeat_interval_ns_ = std::min(std::max(interval_ns, pacer_.get_min_repeat_interval_ns()), kMaxRepeatIntervalNs);
  next_repeat_ns_ = kNoTimeNs;
  was_idle_ = false;
}

// No update of batch_ has been in the ring for longer than max_wait_ns.
void Sender::record_batch(std::int64_t max_wait_ns, std::int64_t now_ns) const noexcept {
  context_.counters[Counter::kLiveBytesEncoded].add(batch_.bytes.size());
  StageCounters& stage = context_.counters[DataStage::kSending];
  if (!stage.is_sample_due(now_ns)) return;
  const auto header = read_unaligned<DataHeader>(batch_.bytes);
  if (header.update_count == 0) return;
  stage.record_sample(get_publisher_time_ns(now_ns) - header.base.origin_time_ns, max_wait_ns,
                      context_.config.max_age_ns, now_ns);
}

// A send of nothing but second copies would keep its thread from the next update for the duration of the call.
bool Sender::hold_batch(std::int64_t now_ns) noexcept {
  if (race_ == nullptr || race_->try_lead(state_->ring_position) || encoder_.is_full() ||
      context_.get_host().idle_strategy != IdleStrategy::kSpin) {
    return false;
  }
  if (!is_holding_batch()) hold_end_ns_ = now_ns + kMaxHoldNs;
  return now_ns < hold_end_ns_;
}

bool Sender::is_overtaken() const noexcept {
  return race_ != nullptr && (!state_ || race_->is_ahead_of(state_->ring_position));
}

// If a new update is waiting, starts the batch with those of up to copy_count earlier sends, and returns its origin
// time.
std::int64_t Sender::repeat_recent_updates(std::size_t copy_count, std::int64_t now_ns) noexcept {
  const std::uint64_t end = state_->ring_position;
  Record next;
  if (view_.poll_record(end, next) != SlotStatus::kValid || is_control(next.update.kind)) return kNoTimeNs;
  std::uint64_t position = end;
  for (const RecentSend& send : std::span(recent_sends_).first(copy_count)) {
    // Even extended records then leave a third of the batch to new updates.
    if (now_ns - send.time_ns > kMaxRepeatedSendAgeNs || end - send.ring_position > encoder_.get_max_update_count() / 3)
      break;
    position = send.ring_position;
  }
  const bool is_behind = now_ns - next.origin_time_ns > kMaxRepeatedSendAgeNs ||
                         now_ns - recent_sends_.front().time_ns <= kMaxRepeatedSendAgeNs;
  if (position == end && is_behind) redundancy_.on_omitted_copy(now_ns);
  while (position < end) {
    std::size_t count = 0;
    for (; position < end && count < records_.size(); ++position) {
      if (!view_.read_record(position, records_[count])) [[unlikely]] {
        begin_data(now_ns);
        return kNoTimeNs;
      }
      if (!is_control(records_[count].update.kind)) ++count;
    }
    static_cast<void>(encoder_.add_updates(std::span(records_).first(count)));
  }
  return next.origin_time_ns;
}

// False if the ring no longer continues this publisher's epoch. It polls slots, because each load of the cursor
// would stall the publishing thread.
//
// Updates that originate after end_time_ns are left to the next batch. Each would be a separate cache miss, which takes
// as long as a burst takes to write another, so the batch would stay open until it is full (journal/tail-latency.md).
bool Sender::read_ring(std::int64_t end_time_ns) noexcept {
  StreamState& state = *state_;
  // The slots that were written during the last send call miss the cache in parallel. An idle sender waits for the
  // first of them, so that it does not fetch the others before they are written.
  if (std::exchange(was_idle_, false) && !view_.is_reached(state.ring_position)) return was_idle_ = true;
  for (std::uint64_t index = 0; index < kPrefetchDistance; ++index) view_.prefetch_record(state.ring_position + index);

  while (!encoder_.is_full()) {
    const LapView lap = view_.get_lap(state.ring_position);
    const std::size_t max_count = std::min<std::uint64_t>(records_.size(), lap.get_slot_count());
    std::span<const RecordLine> records(records_.data(),
                                        lap.read_records(0, max_count, records_.data(), kPrefetchDistance));
    if (records.empty()) {
      if (view_.poll_record(state.ring_position, records_.front()) != SlotStatus::kOverwritten) break;
      if (!is_overtaken()) context_.counters[Counter::kSenderJumps].add_concurrently();
      return false;
    }
    while (!records.empty()) {
      const Record& first = records.front();
      if (first.origin_time_ns > end_time_ns && encoder_.is_empty())
        end_time_ns = first.origin_time_ns;  // The first message is sent whole.
      if (first.origin_time_ns > end_time_ns || encoder_.is_full()) return true;
      has_new_heartbeat_ = is_control(first.update.kind);
      if (has_new_heartbeat_ && !follow_control_record(first)) return false;
      records = records.subspan(has_new_heartbeat_ ? 1 : add_updates(records, end_time_ns));
    }
  }
  was_idle_ = true;
  return true;
}

// False if it ends this publisher's epoch.
bool Sender::follow_control_record(const Record& record) noexcept {
  state_->advance(record);
  if (record.update.kind == kFlagsRecord) next_announcement_ns_ = kNoTimeNs;
  if (record.update.kind == kEpochRecord && context_.config.is_relayed) epoch_entry_ = state_;
  return record.update.kind != kInterruptRecord && record.update.kind != kEpochRecord &&
         ((state_->flags & kOriginFlag) != 0 || context_.config.is_relayed);
}

// Stops at a control record, at one that originates after end_time_ns, or when the batch is full. Returns the count.
std::size_t Sender::add_updates(std::span<const RecordLine> records, std::int64_t end_time_ns) noexcept {
  const auto end = std::ranges::find_if(records, [end_time_ns](const Record& record) {
    return is_control(record.update.kind) || record.origin_time_ns > end_time_ns;
  });
  const std::size_t count = encoder_.add_updates({records.begin(), end});
  for (const Record& record : records.first(count)) state_->advance(record);
  return count;
}

void Sender::send_through_rotation(std::int64_t now_ns) noexcept {
  for (Destination& destination : destinations_) destination.sent_size = 0;
  const DatagramBatch batch = std::exchange(batch_, {});
  if (!context_.config.is_link()) return shard_sender_.send_batch(batch, now_ns, has_backlog_);
  const FragmentHeader header = shard_sender_.encode_link_batch(batch, now_ns);
  for (const Destination& destination : destinations_) shard_sender_.send_link_batch(header, destination.endpoint);
}

// Each destination has its own send buffer, so one that is full loses what another has taken.
void Sender::send_batch() noexcept {
  std::size_t complete_count = 0;
  for (auto& [endpoint, sent_size] : destinations_) {
    if (sent_size < batch_.bytes.size()) {
      const std::size_t size =
          context_.transport.send(endpoint, {batch_.bytes.subspan(sent_size), batch_.datagram_size});
      context_.counters[Counter::kLiveBytesSent].add_concurrently(size);
      sent_size += size;
    }
    complete_count += sent_size == batch_.bytes.size() ? 1 : 0;
  }
  if (complete_count == 0 && !destinations_.empty() && !is_overtaken()) return;
  for (Destination& destination : destinations_) destination.sent_size = 0;
  batch_ = {};
}

}  // namespace furlong
