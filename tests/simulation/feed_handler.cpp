#include "simulation/feed_handler.hpp"

#include "feed/live/live_format.hpp"

namespace furlong::simulation {
namespace {

constexpr std::int64_t kHoldTimeoutNs = 2 * kMillisecondNs;
constexpr std::int64_t kHoldResolutionNs = 400 * kMicrosecondNs;  // A step.
constexpr std::size_t kArbiterCapacity = 128;
constexpr std::uint64_t kStreamId = 1;

}  // namespace

FeedHandler::FeedHandler(const Context& context, PlantedBug planted_bug)
    : context_(context),
      planted_bug_(planted_bug),
      uses_batches_(!has_kind(FaultKind::kVariableMessages) &&
                    (has_kind(FaultKind::kUnsequencedFeed) || context.random.draw_percent(70))),
      private_session_(make_private_session(context.random.draw_word())),
      reset_count_(context.host.get_publisher()->get_admission().get_reset_count()) {
  if (!has_kind(FaultKind::kUdpFeed)) return;
  arbiter_.emplace(
      kHoldTimeoutNs, [&host = context_.host] { return host.get_wall_time_ns(); }, kArbiterCapacity);
}

std::optional<std::uint64_t> FeedHandler::get_first_contiguous_index() const {
  const auto progress = progress_.find(context_.truth.feed.get_run_index());
  return progress != progress_.end() ? std::optional(progress->second.first_contiguous_index) : std::nullopt;
}

std::optional<FeedHandler::Restatement> FeedHandler::find_restatement() const {
  const auto entry = progress_.find(context_.truth.feed.get_run_index());
  if (entry == progress_.end()) return std::nullopt;
  const Progress& progress = entry->second;
  return progress.restatement && progress.restatement->index == progress.first_contiguous_index ? progress.restatement
                                                                                                : std::nullopt;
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
  if (planted_bug_ == PlantedBug::kArrivalAsFeedTime) batch.feed_time_ns = kWallOriginNs + item.arrival_ns;
  if (has_kind(FaultKind::kUnsequencedFeed)) batch.session_start_ns = private_session_;
  return batch;
}

bool FeedHandler::handle_item(const FeedItem& item, std::int64_t now_ns) {
  follow_reset();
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
  if (item.is_heartbeat() && item.is_true && item.first_sequence == 1 && item.feed_time_ns == kNoFeedTime)
    record_empty_runs(item, now_ns);
  FeedItem delivered = item;
  if (has_kind(FaultKind::kUnsequencedFeed)) delivered.feed_time_ns = kNoFeedTime;
  const FeedBatch batch = make_batch(delivered, now_ns);
  const bool is_voided = context_.host.get_local_time_ns(item.arrival_ns) < reset_ns_;
  if (!is_voided && item.session_start_ns < context_.host.get_wall_time_ns() + kSecondNs) record_lowest_item(item);
  // The publisher learns an item's delay only when the arbiter releases it.
  const bool is_held = arbiter_ && (!progress_.contains(item.run_index) || now_ns < hold_end_ns_ ||
                                    item.first_sequence > progress_.at(item.run_index).end_sequence);
  if (is_held && now_ns >= hold_end_ns_) hold_end_ns_ = now_ns + kHoldTimeoutNs;
  context_.truth.ages.record_delivery(context_.host_index, delivered, context_.host.get_wall_error_ns(),
                                      is_held ? now_ns + kHoldTimeoutNs + kHoldResolutionNs : now_ns);
  if (planted_bug_ == PlantedBug::kHandlerDropsMessages && context_.random.draw_percent(1)) {
    record_progress(item);
  } else if (arbiter_) {
    if (!arbitrate_datagram(batch, now_ns)) return false;
    held_items_.emplace_back(now_ns, delivered);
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
    publish_item(item, batch);
    follow_next_session(item, previous_position);
    // A reset that preceded the process voids none of its items.
    if (is_voided && previous_position != end && admission.get_position() == end) record_lowest_item(item);
  }
  if (const bool is_clock_reset = follow_clock_reset(); follow_reset() || is_clock_reset)
    context_.truth.ages.record_delivery(context_.host_index, delivered, context_.host.get_wall_error_ns(), now_ns);
  return true;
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
  const bool follows_loss = std::exchange(has_loss_before_session_, false);
  if (item.first_sequence != progress.end_sequence || follows_loss) {
    progress.first_contiguous_index = std::max<std::uint64_t>(item.begin_index, 1);
    progress.restatement.reset();
  }
  progress.end_sequence = item.end_sequence;
  progress.end_index = item.end_index;
  last_run_index_ = item.run_index;
}

bool FeedHandler::arbitrate_datagram(const FeedBatch& batch, std::int64_t now_ns) {
  datagram_.resize(get_feed_datagram_size(batch.updates.size()));
  encode_feed_datagram(batch, kStreamId, datagram_);
  FeedBatch datagram;
  if (decode_feed_datagram(datagram_, kStreamId, datagram) != FeedDropReason::kNone) return true;
  datagram.arrival_time_ns = batch.arrival_time_ns;
  const LineArbiter::Result result = arbiter_->add_datagram(datagram, context_.host.get_local_time_ns(now_ns));
  drain_arbiter(batch.arrival_time_ns);
  return result != LineArbiter::Result::kRetry;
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
    if (!batch->updates.empty()) record_session(*batch);
  }
}

void FeedHandler::record_session(const FeedBatch& batch) {
  // A conflict can leave the state empty, which ends no session.
  if (is_empty(context_.host.get_publisher()->get_admission().get_position())) return;
  if (batch.session_start_ns > context_.host.get_wall_time_ns() + kSecondNs ||
      batch.arrival_time_ns < forgotten_until_ns_)
    return;
  context_.truth.ages.record_session(context_.host_index, batch.session_start_ns);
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
  const auto progress = progress_.find(item.run_index);
  const bool has_missed_messages =
      item.is_true && item.first_sequence > (progress != progress_.end() ? progress->second.end_sequence : 1);
  std::optional<Restatement> restatement;
  if (has_missed_messages && !item.is_heartbeat() && has_kind(FaultKind::kLateJoins))
    restatement = restate_after_loss(item);
  if (uses_batches_) {
    context_.host.publish(batch);
  } else if (item.is_heartbeat()) {
    context_.host.publish(
        FeedHeartbeat{batch.session_start_ns, batch.first_sequence, batch.feed_time_ns, batch.arrival_time_ns});
  } else {
    publish_messages(item, batch);
  }
  if (!item.is_heartbeat()) record_session(batch);
  record_progress(item);
  if (restatement && progress_.contains(item.run_index)) progress_[item.run_index].restatement = restatement;
}

FeedHandler::Restatement FeedHandler::restate_after_loss(const FeedItem& item) {
  Restatement restatement{.index = item.begin_index, .time_ns = item.arrival_ns};
  for (std::uint32_t index = 0; index < context_.truth.feed.get_symbol_count(); ++index) {
    if (!has_kind(FaultKind::kSplitRestatements) || index % 3 != context_.host_index)
      restatement.symbol_indexes.push_back(index);
  }
  restate_symbols({item.run_index, item.begin_index}, item.first_sequence, restatement.symbol_indexes);
  return restatement;
}

void FeedHandler::publish_messages(const FeedItem& item, const FeedBatch& batch) {
  const FeedRun& run = context_.truth.feed.get_run(item.run_index);
  std::uint64_t index = item.begin_index;
  for (std::uint64_t sequence = item.first_sequence; sequence < item.end_sequence; ++sequence) {
    const std::uint64_t begin_index = index;
    while (index < item.end_index && run.get_entry(index).sequence == sequence) ++index;
    context_.host.publish(FeedMessage{batch.session_start_ns, sequence, batch.feed_time_ns, batch.arrival_time_ns,
                                      batch.updates.subspan(begin_index - item.begin_index, index - begin_index)});
  }
}

void FeedHandler::record_loss(const FeedPosition& position) {
  loss_position_ = position;
  context_.truth.stated_losses.push_back(position);
}

// A loss that follows a later session's heartbeat is that session's too (docs/publishing.md). It is recorded when the
// publisher enters that session, so check_stated_losses requires its feed gap.
void FeedHandler::follow_next_session(const FeedItem& item, const FeedPosition& previous_position) {
  const FeedPosition& position = context_.host.get_publisher()->get_admission().get_position();
  const auto session_id = static_cast<std::uint64_t>(item.session_start_ns);
  if (session_id == position.session_id && session_id == lossy_session_id_)
    record_loss({std::exchange(lossy_session_id_, 0), item.first_sequence});
  if (!item.is_heartbeat()) {
    if (position != previous_position) next_session_id_ = 0;
  } else if (position.session_id != 0 && session_id > position.session_id &&
             is_possible_session_start(item.session_start_ns, context_.host.get_wall_time_ns())) {
    next_session_id_ = session_id;
  }
}

void FeedHandler::state_loss() {
  if (planted_bug_ == PlantedBug::kUnreportedLoss) return;
  record_loss(context_.host.get_publisher()->get_admission().get_position());
  has_loss_before_session_ = loss_position_.session_id == 0;
  if (next_session_id_ > loss_position_.session_id) lossy_session_id_ = next_session_id_;
  context_.host.report_feed_loss();
}

// Either the calls are refused, or the handler passes the messages without their updates and reports that.
void FeedHandler::lose_item(const FeedItem& item, FeedBatch batch) {
  if (context_.random.draw_percent(40)) {
    batch.arrival_time_ns += kSecondNs;
    publish_messages(item, batch);
  } else {
    FeedItem empty_item = item;
    empty_item.end_index = item.begin_index;
    // The report precedes the messages, which would otherwise vouch for the state. It applies to the current session.
    state_loss();
    const FeedPosition position{static_cast<std::uint64_t>(batch.session_start_ns), batch.first_sequence};
    if (context_.host.get_publisher()->get_admission().get_position() == position) {
      for (std::uint64_t sequence = item.first_sequence; sequence < item.end_sequence; ++sequence)
        context_.truth.emptied_messages.emplace(context_.host_index, item.run_index, sequence);
      publish_messages(empty_item, batch);
      state_loss();
    }
  }
  last_run_index_.reset();
  for (auto& [run_index, progress] : progress_) {
    progress.first_contiguous_index = std::max<std::uint64_t>(progress.end_index, 1);
    progress.restatement.reset();
  }
}

void FeedHandler::restate_symbols(const Cursor& cursor, std::uint64_t next_sequence,
                                  std::span<const std::uint32_t> symbol_indexes) {
  const FeedModel& feed = context_.truth.feed;
  const FeedRun& run = feed.get_run(cursor.run_index);
  const std::uint64_t index = planted_bug_ == PlantedBug::kOldRestatement ? cursor.index / 2 : cursor.index;
  std::vector<Update> updates;
  for (const std::uint32_t symbol_index : symbol_indexes) run.restate_symbol(symbol_index, index, updates);
  for (Update& update : updates) update = feed.normalize_update(update, context_.host_index);
  context_.host.publish(FeedRestatement{run.get_session_start_ns(), next_sequence, updates});
}

// A heartbeat without a feed time vouches for the empty state of every run with its session start.
void FeedHandler::record_empty_runs(FeedItem item, std::int64_t now_ns) {
  for (const Cursor& cursor :
       context_.truth.feed.find_cursors({static_cast<std::uint64_t>(item.session_start_ns), 1})) {
    item.run_index = cursor.run_index;
    context_.truth.ages.record_delivery(context_.host_index, item, context_.host.get_wall_error_ns(), now_ns);
  }
}

// A publisher can learn of a reset inside any call.
bool FeedHandler::follow_reset() {
  const std::uint64_t reset_count = context_.host.get_publisher()->get_admission().get_reset_count();
  if (std::exchange(reset_count_, reset_count) == reset_count) return false;
  if (arbiter_) arbiter_->forget_positions();
  context_.truth.ages.forget_process(context_.host_index);
  forget_feed();
  lowest_items_.clear();
  arbitrated_ends_.clear();
  loss_position_ = {};
  reset_ns_ = context_.host.read_time_ns();
  return true;
}

bool FeedHandler::follow_clock_reset() {
  const std::uint32_t step_count = context_.host.get_publisher()->get_admission().make_mark().step_count;
  if (std::exchange(step_count_, step_count) >= step_count ||
      context_.truth.clock_reset_hosts.erase(context_.host_index) == 0)
    return false;
  context_.truth.ages.forget_best_delay(context_.host_index);
  return true;
}

void FeedHandler::poll(std::int64_t now_ns) {
  const std::int64_t local_now_ns = context_.host.get_local_time_ns(now_ns);
  follow_reset();
  // The publisher reads its wall clock when an item leaves the arbiter.
  const std::int64_t wall_error_ns = context_.host.get_wall_error_ns();
  if (std::exchange(wall_error_ns_, wall_error_ns) > wall_error_ns) {
    for (const auto& [time_ns, item] : held_items_)
      context_.truth.ages.record_delivery(context_.host_index, item, wall_error_ns, now_ns);
    if (wall_error_ns < -kSecondNs && hold_end_ns_ + kHoldResolutionNs > last_poll_ns_) forget_feed();
  }
  last_poll_ns_ = now_ns;
  while (!held_items_.empty() && held_items_.front().first < now_ns - 2 * kHoldTimeoutNs) held_items_.pop_front();
  if (arbiter_) drain_arbiter(local_now_ns);
  follow_clock_reset();
  const auto progress = last_run_index_ ? progress_.find(*last_run_index_) : progress_.end();
  if (progress == progress_.end()) return;
  const auto& [run_index, position] = *progress;
  if (planted_bug_ == PlantedBug::kInventedHeartbeats) {
    context_.host.publish(FeedHeartbeat{context_.truth.feed.get_run(run_index).get_session_start_ns(),
                                        position.end_sequence, kNoFeedTime, local_now_ns});
  }
  if (!has_kind(FaultKind::kTimedRestatements) || now_ns < next_restatement_ns_) return;
  next_restatement_ns_ = now_ns + context_.random.draw(0, 3 * kMillisecondNs);
  restate_symbols({run_index, position.end_index}, position.end_sequence,
                  std::array{restated_symbol_index_++ % context_.truth.feed.get_symbol_count()});
}

}  // namespace furlong::simulation
