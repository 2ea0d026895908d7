#include "simulation/feed_handler.hpp"

#include <stdexcept>

namespace furlong::simulation {
namespace {

constexpr std::int64_t kHoldTimeoutNs = 2 * kMillisecondNs;
constexpr std::int64_t kHoldResolutionNs = 400 * kMicrosecondNs;  // A step.
constexpr std::size_t kArbiterCapacity = 128;

}  // namespace

std::vector<std::uint32_t> get_snapshot_symbols(const FeedModel& feed, std::uint64_t next_sequence) {
  std::vector<std::uint32_t> symbol_indexes;
  for (std::uint32_t index = 0; index < feed.get_symbol_count(); ++index) {
    if (!feed.get_fault_kinds().contains(FaultKind::kPartialSnapshots) || index % 3 != next_sequence % 3)
      symbol_indexes.push_back(index);
  }
  return symbol_indexes;
}

FeedHandler::FeedHandler(const Context& context, PlantedBug planted_bug, bool has_repair)
    : context_(context),
      planted_bug_(planted_bug),
      uses_batches_(!has_kind(FaultKind::kVariableMessages) &&
                    (has_kind(FaultKind::kUnsequencedFeed) || has_kind(FaultKind::kLongEvents) ||
                     context.random.draw_percent(70))),
      private_session_(make_private_session(context.random.draw_word())),
      reset_count_(context.host.get_publisher()->get_admission().get_reset_count()) {
  context.host.reported_loss_sequences = &context.truth.reported_loss_sequences;
  if (!has_kind(FaultKind::kUdpFeed)) return;
  arbiter_.emplace(
      kHoldTimeoutNs, [&host = context_.host] { return host.get_wall_time_ns(); }, kArbiterCapacity,
      context.host.read_time_ns());
  if (has_repair)
    repair_client_ = std::make_unique<FeedRepairClient>(EnvelopeOptions{"feed"}, kMaxBytesPerSend, *arbiter_);
}

std::optional<std::uint64_t> FeedHandler::get_first_contiguous_index() const {
  const auto progress = progress_.find(context_.truth.feed.get_run_index());
  return progress != progress_.end() ? std::optional(progress->second.first_contiguous_index) : std::nullopt;
}

std::optional<std::uint64_t> FeedHandler::find_snapshot_sequence() const {
  const auto progress = progress_.find(context_.truth.feed.get_run_index());
  return progress != progress_.end() ? progress->second.snapshot_sequence : std::nullopt;
}

bool FeedHandler::has_had_gapless_table() const {
  return progress_.at(context_.truth.feed.get_run_index()).has_had_gapless_table;
}

FeedBatch FeedHandler::make_batch(const FeedItem& item, std::int64_t now_ns) {
  const FeedModel& feed = context_.truth.feed;
  const FeedRun& run = feed.get_run(item.run_index);
  updates_.clear();
  for (std::uint64_t index = item.begin_index; index < item.end_index; ++index) {
    updates_.push_back(feed.normalize_update(run.get_entry(index).update, context_.host_index));
  }
  if (item.has_altered_quote) updates_.back().quote.bid_size += kSizeAlteration;
  if (planted_bug_ == PlantedBug::kAlteredTrade && context_.host.get_active_epoch() == Epoch{} && !updates_.empty() &&
      updates_[0].kind == UpdateKind::kTrade) {
    ++updates_[0].trade.size;
  }
  const std::int64_t arrival_ns = planted_bug_ == PlantedBug::kDequeueTimeAsArrival ? now_ns : item.arrival_ns;
  FeedBatch batch{item.session_start_ns, item.first_sequence, item.feed_time_ns,
                  context_.host.get_local_time_ns(arrival_ns), updates_};
  if (planted_bug_ == PlantedBug::kArrivalAsFeedTime) batch.feed_time_ns += item.arrival_ns - item.send_ns;
  if (!has_kind(FaultKind::kUnsequencedFeed)) return batch;
  if (!first_private_sequence_) {
    first_private_sequence_ = item.first_sequence;
    context_.truth.feed.add_private_session(private_session_, item.first_sequence);
  }
  batch.session_start_ns = private_session_;
  batch.first_sequence -= *first_private_sequence_ - 1;
  return batch;
}

bool FeedHandler::handle_item(const FeedItem& item, std::int64_t now_ns) {
  follow_reset();
  follow_stated_loss();
  if (withhold_item(item)) return true;
  if (!item.is_heartbeat()) is_withholding_ = false;
  if (item.has_differing_copies)
    context_.truth.contradicted_processes.emplace(context_.host_index, context_.host.get_process_count());
  // With its wall clock far behind, it must refuse a new session as impossible. The other line's copy then counts.
  if (item.session_start_ns > context_.host.get_wall_time_ns() + kSecondNs &&
      std::cmp_not_equal(item.session_start_ns,
                         context_.host.get_publisher()->get_admission().get_position().session_id) &&
      item.is_true) {
    context_.truth.ages.record_rewind(context_.host_index, item.run_index);
  }
  const FeedBatch batch = make_batch(item, now_ns);
  const bool is_voided = context_.host.get_local_time_ns(item.arrival_ns) < reset_ns_;
  if (!is_voided && item.session_start_ns < context_.host.get_wall_time_ns() + kSecondNs) record_lowest_item(item);
  const bool is_held = arbiter_ && (!progress_.contains(item.run_index) || now_ns < hold_end_ns_ ||
                                    item.first_sequence > progress_.at(item.run_index).end_sequence);
  if (is_held && now_ns >= hold_end_ns_) hold_end_ns_ = now_ns + kHoldTimeoutNs;
  if (planted_bug_ == PlantedBug::kHandlerDropsMessages && context_.random.draw_percent(1)) {
    record_progress(item);
  } else if (arbiter_) {
    if (!arbitrate_datagram(batch, now_ns)) return false;
    record_progress(item);
  } else if (item.end_index > item.begin_index && item.is_true && context_.host.take_message_loss()) {
    lose_item(item, batch);
    std::erase_if(lowest_items_, [&](const auto& entry) {
      return entry.first == item.run_index && entry.second.first_sequence == item.first_sequence;
    });
  } else {
    const FeedAdmission& admission = context_.host.get_publisher()->get_admission();
    const FeedPosition end{static_cast<std::uint64_t>(item.session_start_ns), item.end_sequence};
    const FeedPosition previous_position = admission.get_position();
    poll_snapshot_channel(item, false, now_ns);
    state_announced_loss(item);
    publish_item(item, batch);
    // A reset that preceded the process voids none of its items.
    if (is_voided && previous_position != end && admission.get_position() == end) record_lowest_item(item);
    poll_snapshot_channel(item, true, now_ns);
  }
  follow_reset();
  follow_stated_loss();
  return true;
}

void FeedHandler::race_item(const FeedItem& item, std::int64_t now_ns) {
  if (!arbiter_ || !context_.host.can_race_feed() || continues_other_run(item)) return;
  FeedBatch batch = make_batch(item, now_ns);
  const std::int64_t arrival_ns = batch.arrival_time_ns;
  FeedBatch datagram;
  if (feed_decoder_.decode_datagram(feed_encoder_.encode_batch(batch).bytes, datagram) != FeedDropReason::kNone) return;
  datagram.arrival_time_ns = arrival_ns;
  context_.host.race_feed(datagram);
}

void FeedHandler::record_lowest_item(const FeedItem& item) {
  if (!item.is_true || item.is_heartbeat()) return;
  FeedItem& lowest = lowest_items_.try_emplace(item.run_index, item).first->second;
  if (item.first_sequence < lowest.first_sequence) lowest = item;
}

void FeedHandler::record_progress(const FeedItem& item) {
  // A heartbeat that the stream confirms takes a publisher past the messages that it has missed.
  const FeedPosition position{static_cast<std::uint64_t>(item.session_start_ns), item.first_sequence};
  if (!item.is_true ||
      (item.is_heartbeat() &&
       (!arbiter_ || is_empty(position) || position != context_.host.get_publisher()->get_admission().get_position())))
    return;
  // After a later item, a slower line's copy is a repeat, also if a reset voided that item.
  if (arbiter_) {
    std::uint64_t& end_sequence = arbitrated_ends_[item.run_index];
    if (item.end_sequence <= end_sequence) return;
    end_sequence = item.end_sequence;
  }
  if (context_.host.get_local_time_ns(item.arrival_ns) < forgotten_until_ns_) return;
  // A publisher whose wall clock is far behind refuses a session that it does not have yet.
  if (context_.host.get_wall_error_ns() < -kSecondNs) return forget_feed();
  Progress& progress = progress_[item.run_index];
  if (item.end_sequence <= progress.end_sequence) return;
  // A publisher cannot know that a jump at the start of a run skipped no update.
  if (std::exchange(has_loss_before_session_, false) || item.first_sequence > progress.end_sequence) {
    progress.first_contiguous_index = std::max<std::uint64_t>(item.begin_index, 1);
    progress.snapshot_sequence.reset();
  }
  progress.end_sequence = item.end_sequence;
  progress.end_index = item.end_index;
  last_run_index_ = item.run_index;
}

bool FeedHandler::arbitrate_datagram(const FeedBatch& batch, std::int64_t now_ns, bool is_repair) {
  FeedBatch rest = batch;
  FeedBatch datagram;
  if (feed_decoder_.decode_datagram(feed_encoder_.encode_batch(rest).bytes, datagram) != FeedDropReason::kNone)
    return true;
  datagram.arrival_time_ns = batch.arrival_time_ns;
  const std::int64_t local_now_ns = context_.host.get_local_time_ns(now_ns);
  if (repair_client_ && !is_repair) repair_client_->record_offer(0, {}, datagram.session_start_ns, local_now_ns);
  const LineArbiter::Result result = arbiter_->add_datagram(datagram, local_now_ns, is_repair);
  drain_arbiter(batch.arrival_time_ns);
  return result != LineArbiter::Result::kRetry;
}

void FeedHandler::handle_repair(FeedItem item, std::int64_t now_ns) {
  item.arrival_ns = now_ns;
  const FeedBatch batch = make_batch(item, now_ns);
  repair_client_->record_repair(batch, context_.host.get_local_time_ns(now_ns));
  static_cast<void>(arbitrate_datagram(batch, now_ns, planted_bug_ != PlantedBug::kRepairTimeAsArrival));
}

void FeedHandler::handle_repair_status(std::span<const std::byte> bytes, std::int64_t now_ns) {
  repair_client_->add_status(0, bytes, context_.host.get_local_time_ns(now_ns));
}

std::optional<FeedRepairClient::Request> FeedHandler::make_repair_request(std::int64_t now_ns) {
  return repair_client_->make_request(context_.host.get_local_time_ns(now_ns));
}

void FeedHandler::drain_arbiter(std::int64_t scanned_ns) {
  while (const FeedBatch* const batch = arbiter_->take_message(scanned_ns)) {
    // An earlier run on a late line can have reached the sequence of a held item.
    const auto is_withheld = [&](const FeedItem& item) {
      return item.session_start_ns == batch->session_start_ns && item.first_sequence == batch->first_sequence &&
             item.feed_time_ns == batch->feed_time_ns && withhold_item(item);
    };
    if (std::ranges::any_of(lowest_items_ | std::views::values, is_withheld)) continue;
    context_.host.publish(*batch);
    const FeedPosition end{static_cast<std::uint64_t>(batch->session_start_ns),
                           batch->first_sequence + batch->updates.size()};
    if (context_.host.get_publisher()->get_admission().get_position() == end) arbiter_->confirm_message();
  }
}

bool FeedHandler::withhold_item(const FeedItem& item) {
  if (!continues_other_run(item)) return false;
  context_.truth.ages.record_rewind(context_.host_index, item.run_index);
  std::uint64_t& first_index = progress_[item.run_index].first_contiguous_index;
  first_index = std::max(first_index, item.end_index);
  context_.truth.allows_feed_gaps = true;
  is_withholding_ = is_withholding_ || !item.is_heartbeat();
  return true;
}

// True if the lowest item that a publisher gets of a run has exactly the session start and the sequence at which an
// earlier run left a host. No program can detect that (journal/simulation-exemptions.md).
bool FeedHandler::continues_other_run(const FeedItem& item) const {
  const FeedModel& feed = context_.truth.feed;
  if (!feed.has_reused_session() || item.first_sequence == 1) return false;
  const auto lowest = lowest_items_.find(item.run_index);
  if (lowest != lowest_items_.end() && lowest->second.first_sequence < item.first_sequence) return false;
  const FeedPosition position{static_cast<std::uint64_t>(item.session_start_ns), item.first_sequence};
  if (std::ranges::count(context_.truth.feed_positions, position) == 0 &&
      position != context_.host.get_stream_state().get_feed_position() &&
      position != context_.host.get_publisher()->get_admission().get_position()) {
    return false;
  }
  return std::ranges::any_of(std::views::iota(0U, item.run_index), [&](std::uint32_t run_index) {
    const FeedRun& run = feed.get_run(run_index);
    return run.get_session_start_ns() == item.session_start_ns && run.get_next_sequence() >= item.first_sequence;
  });
}

void FeedHandler::publish_item(const FeedItem& item, const FeedBatch& batch) {
  if (uses_batches_) {
    context_.host.publish(batch);
  } else if (item.is_heartbeat()) {
    context_.host.publish(
        FeedHeartbeat{batch.session_start_ns, batch.first_sequence, batch.feed_time_ns, batch.arrival_time_ns});
  } else {
    publish_messages(item, batch);
  }
  record_progress(item);
}

void FeedHandler::publish_messages(const FeedItem& item, const FeedBatch& batch) {
  const FeedRun& run = context_.truth.feed.get_run(item.run_index);
  std::uint64_t index = item.begin_index;
  for (std::uint64_t sequence = item.first_sequence; sequence < item.end_sequence; ++sequence) {
    const std::uint64_t begin_index = index;
    while (index < item.end_index && run.get_entry(index).sequence == sequence) ++index;
    const std::uint64_t update_count = run.get_entry(begin_index).is_placeholder ? 0 : index - begin_index;
    context_.host.publish(FeedMessage{batch.session_start_ns, batch.first_sequence + (sequence - item.first_sequence),
                                      batch.feed_time_ns, batch.arrival_time_ns,
                                      batch.updates.subspan(begin_index - item.begin_index, update_count)});
  }
}

// The calls are refused, or the handler reports a loss. It then skips the messages, or passes them without content.
void FeedHandler::lose_item(const FeedItem& item, FeedBatch batch) {
  const auto report_loss = [&] {
    const FeedPosition& own = context_.host.get_publisher()->get_admission().get_position();
    if (own.session_id == 0) has_loss_before_session_ = true;
    if (planted_bug_ == PlantedBug::kUnreportedLoss) return;
    state_loss();
  };
  const FeedPosition position{static_cast<std::uint64_t>(batch.session_start_ns), batch.first_sequence};
  if (context_.random.draw_percent(40)) {
    // The publisher keeps that loss for the session start, which another run may reuse.
    if (context_.host.get_publisher()->get_admission().get_position().session_id != position.session_id)
      has_loss_before_session_ = true;
    batch.arrival_time_ns += kSecondNs;
    publish_messages(item, batch);
  } else {
    report_loss();  // It precedes the messages, which would otherwise vouch for the state.
    if (context_.host.get_publisher()->get_admission().get_position() == position && context_.random.draw_percent(50)) {
      for (std::uint64_t sequence = item.first_sequence; sequence < item.end_sequence; ++sequence)
        context_.truth.emptied_messages.emplace(context_.host_index, item.run_index, sequence);
      std::ranges::fill(updates_, make_invalidation(0, 0, 0));
      publish_messages(item, batch);
      report_loss();
    }
  }
  forget_earlier_updates();
}

void FeedHandler::forget_earlier_updates() {
  last_run_index_.reset();
  for (auto& [run_index, progress] : progress_) {
    progress.first_contiguous_index = std::max<std::uint64_t>(progress.end_index, 1);
    progress.snapshot_sequence.reset();
  }
}

void FeedHandler::state_announced_loss(const FeedItem& item) {
  const FeedPosition position{static_cast<std::uint64_t>(item.session_start_ns), item.first_sequence};
  if (!has_announced_loss_ || !item.is_true || item.is_heartbeat() ||
      context_.host.get_publisher()->get_admission().get_position() != position) {
    return;
  }
  has_announced_loss_ = false;
  progress_.try_emplace(item.run_index);
  state_loss();
  forget_earlier_updates();
}

void FeedHandler::state_loss() {
  const FeedPosition position = context_.host.get_publisher()->get_admission().get_position();
  if (position.session_id != 0 && !is_private_session(position.session_id)) stated_position_ = position;
  context_.host.report_feed_loss();
}

// A table has a feed gap from where its publisher has both learned of a stated loss and reached it. Only that moment is
// taken from the publisher: the loss must be one that a handler has reported.
void FeedHandler::follow_stated_loss() {
  const StateVersion version = context_.host.get_publisher()->get_admission().get_version();
  const StatedLoss& loss = version.stated_loss;
  const std::pair session_loss(version.position.session_id, loss);
  if (std::exchange(followed_loss_, session_loss) == session_loss || loss == StatedLoss{}) return;
  if (loss.count > context_.truth.reported_loss_sequences.count(loss.sequence))
    throw std::runtime_error("P7: a publisher has a stated loss that no handler has reported");
  forget_earlier_updates();
}

// A standby that has copied the stream's table can lose its snapshot that way, and then asks again.
void FeedHandler::forget_discarded_snapshot(std::uint32_t run_index) {
  const auto progress = progress_.find(run_index);
  if (progress == progress_.end() || !progress->second.snapshot_sequence) return;
  const PublisherCore& publisher = *context_.host.get_publisher();
  const StreamState& stream = context_.host.get_stream_state();
  if (publisher.is_ready() && stream.coverage == FeedCoverage{} && stream.feed_session_id == last_session_id_ &&
      stream.get_feed_position().next_sequence > *progress->second.snapshot_sequence)
    progress->second.has_had_gapless_table = true;
  if (publisher.needs_snapshot()) progress->second.snapshot_sequence.reset();
}

// The channel's snapshot is at one of the run's last items, so it can be ahead of the line or behind it. Now and then
// the handler offers one that is not needed.
void FeedHandler::poll_snapshot_channel(const FeedItem& item, bool is_published, std::int64_t now_ns) {
  const FeedModel& feed = context_.truth.feed;
  Random& random = context_.random;
  forget_discarded_snapshot(item.run_index);
  if (!has_kind(FaultKind::kHandlerSnapshots) || !item.is_true ||
      now_ns < std::max(next_snapshot_ns_, context_.truth.snapshots_suspended_until_ns) ||
      item.run_index != feed.get_run_index() || !random.draw_percent(50)) {
    return;
  }
  next_snapshot_ns_ = now_ns + random.draw(0, random.choose({1, 40}) * kMillisecondNs);
  const auto progress = progress_.find(item.run_index);
  const bool is_at_start = progress == progress_.end() && item.first_sequence == 1;
  if (is_at_start || (!context_.host.get_publisher()->needs_snapshot() && !random.draw_percent(10))) return;
  // A snapshot has no feed time, so only a message can show which use of a session start it belongs to.
  if (has_kind(FaultKind::kReusedSession)) {
    const FeedPosition end{static_cast<std::uint64_t>(item.session_start_ns), item.end_sequence};
    if (is_published && !item.is_heartbeat() && context_.host.get_publisher()->get_admission().get_position() == end)
      load_snapshot(item, item.end_sequence);
    return;
  }
  const std::vector<FeedItem>& items = feed.get_run().get_sent_items();
  if (items.empty() || random.draw_percent(50))
    return load_snapshot(item, is_published ? item.end_sequence : item.first_sequence);
  load_snapshot(item, items.rbegin()[random.draw_index(std::min<std::size_t>(items.size(), 3))].end_sequence);
}

void FeedHandler::load_snapshot(const FeedItem& item, std::uint64_t next_sequence) {
  const std::uint32_t run_index = item.run_index;
  const FeedModel& feed = context_.truth.feed;
  const FeedRun& run = feed.get_run(run_index);
  const std::uint64_t index = run.find_index({0, next_sequence}).value_or(0);
  if (next_sequence == 1) return;
  std::vector<Update> updates;
  for (const std::uint32_t symbol_index : get_snapshot_symbols(feed, next_sequence))
    run.restate_symbol(symbol_index, planted_bug_ == PlantedBug::kOldSnapshot ? index / 2 : index, updates);
  for (Update& update : updates) update = feed.normalize_update(update, context_.host_index);
  if (context_.host.publish(FeedSnapshot{run.get_session_start_ns(), next_sequence, updates}) !=
      PublishResult::kAccepted)
    return;
  ++context_.truth.loaded_snapshot_count;
  context_.truth.ages.record_snapshot(context_.host_index, {run_index, index}, item.arrival_ns);
  progress_[run_index] = {next_sequence, index, std::max<std::uint64_t>(index, 1), next_sequence};
}

bool FeedHandler::follow_reset() {
  const FeedAdmission& admission = context_.host.get_publisher()->get_admission();
  // A publisher has no message that it refused because of a later session.
  const std::uint64_t ignored_count = context_.host.get_counters()[Counter::kFeedMessagesIgnored].get();
  if (std::exchange(ignored_count_, ignored_count) != ignored_count) {
    std::erase_if(progress_, [&](const auto& entry) {
      return std::cmp_not_equal(context_.truth.feed.get_run(entry.first).get_session_start_ns(), last_session_id_);
    });
  }
  last_session_id_ = admission.get_position().session_id;
  if (std::exchange(reset_count_, admission.get_reset_count()) == admission.get_reset_count()) return false;
  if (arbiter_) arbiter_->forget_positions();
  context_.truth.ages.record_restart(context_.host_index);
  forget_feed();
  lowest_items_.clear();
  stated_position_.reset();
  arbitrated_ends_.clear();
  reset_ns_ = context_.host.read_time_ns();
  return true;
}

void FeedHandler::poll(std::int64_t now_ns) {
  const std::int64_t local_now_ns = context_.host.get_local_time_ns(now_ns);
  follow_reset();
  // The publisher reads its wall clock when an item leaves the arbiter.
  const std::int64_t wall_error_ns = context_.host.get_wall_error_ns();
  if (std::exchange(wall_error_ns_, wall_error_ns) > wall_error_ns && wall_error_ns < -kSecondNs &&
      hold_end_ns_ + kHoldResolutionNs > last_poll_ns_) {
    forget_feed();
  }
  last_poll_ns_ = now_ns;
  if (arbiter_) drain_arbiter(local_now_ns);
  if (last_run_index_) forget_discarded_snapshot(*last_run_index_);
  const auto progress = last_run_index_ ? progress_.find(*last_run_index_) : progress_.end();
  if (progress == progress_.end() || planted_bug_ != PlantedBug::kInventedHeartbeats) return;
  const auto& [run_index, position] = *progress;
  context_.host.publish(FeedHeartbeat{context_.truth.feed.get_run(run_index).get_session_start_ns(),
                                      position.end_sequence, kNoFeedTime, local_now_ns});
}

}  // namespace furlong::simulation
