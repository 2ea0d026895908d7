#include "client/partitioned_subscriber.hpp"

#include <algorithm>
#include <bit>
#include <limits>
#include <utility>

namespace furlong {

using detail::PollStep;

inline Status PartitionedSubscriber::get_event_status(const Partition& partition) const noexcept {
  if (!has_open_event(partition.core->get_batch())) [[likely]]
    return Status::kLive;
  const std::optional<std::int64_t>& since_ns = partition.open_event_since_ns;
  return since_ns && idle_batch_.clock() - *since_ns >= kBlindTimeoutNs ? Status::kBlind : Status::kStale;
}

// A blind subscriber stays so until it is live, as with one partition.
template <typename GetStatus>
Status PartitionedSubscriber::combine_statuses(GetStatus get_status) const noexcept {
  Status status = former_fresh_ != 0 ? Status::kStale : Status::kLive;
  for (PartitionSet rest = open_ & ~joining_; rest != 0; rest &= rest - 1) {
    const Partition& partition = partitions_[std::countr_zero(rest)];
    status = std::max({status, get_status(*partition.core), get_event_status(partition)});
  }
  return status != Status::kLive && index_.status == Status::kBlind ? Status::kBlind : status;
}

Status PartitionedSubscriber::combine_reported_statuses() const noexcept {
  return combine_statuses([](SubscriberCore& core) { return core.get_batch().status; });
}

Status PartitionedSubscriber::get_status(std::int64_t now_ns) const noexcept {
  return combine_statuses([&](SubscriberCore& core) { return core.get_status(now_ns); });
}

PollStep PartitionedSubscriber::start_poll(bool reports_next_partition) noexcept {
  reports_next_partition_ = reports_next_partition;
  has_callbacks_ = false;
  // After a callback has thrown, the rest of its turn comes first. Changes can wait, and must not keep the turn.
  if (is_in_turn_ && !partitions_[current_].core->is_poll_interrupted()) finish_turn();
  const PartitionSet interrupted = is_in_turn_ ? make_partition_set(current_, current_) : 0;
  if (const PartitionSet unused = open_ & ~needed_ & ~interrupted; unused != 0) [[unlikely]]
    close_partitions(unused);
  unpolled_ = open_;
  is_turn_announced_ = std::exchange(is_in_turn_, false);
  if (queued_step_ == PollStep::kDone) return poll_next_partitions();
  return std::exchange(queued_step_, PollStep::kDone);
}

PollStep PartitionedSubscriber::advance_poll() noexcept {
  if (queued_step_ != PollStep::kDone) [[unlikely]]
    return std::exchange(queued_step_, PollStep::kDone);
  if (!is_in_turn_) return poll_next_partitions();
  if (is_change_translated_) finish_change();
  const PollStep step = translate_step(partitions_[current_].core->advance_poll());
  return step != PollStep::kDone ? step : poll_next_partitions();
}

PollStep PartitionedSubscriber::poll_next_partitions() noexcept {
  if (former_fresh_ != 0) [[unlikely]]
    return report_former_partition();
  while (unpolled_ != 0) {
    current_ = (current_ + std::countr_zero(std::rotr(unpolled_, static_cast<int>(current_)))) % kMaxPartitionCount;
    SubscriberCore& core = *partitions_[current_].core;
    switch_batch(core.get_batch());
    if (reports_next_partition_ && !std::exchange(is_turn_announced_, true)) return PollStep::kNextPartition;
    is_turn_announced_ = false;
    unpolled_ &= ~make_partition_set(current_, current_);
    skipped_ &= ~make_partition_set(current_, current_);
    overdue_ &= skipped_;
    is_in_turn_ = true;
    if (const PollStep step = translate_step(core.start_poll()); step != PollStep::kDone) return step;
  }
  return finish_poll();
}

bool PartitionedSubscriber::skip_turn() noexcept {
  const PartitionSet partition = make_partition_set(current_, current_);
  if ((overdue_ & partition) != 0) return false;
  if (partitions_[current_].core->has_work()) skipped_ |= partition;
  unpolled_ &= ~partition;
  pending_ &= ~partition;
  is_turn_announced_ = false;
  return true;
}

inline void PartitionedSubscriber::finish_turn() noexcept {
  Partition& partition = partitions_[current_];
  if (!has_open_event(partition.core->get_batch())) {
    partition.open_event_since_ns.reset();
  } else if (!partition.open_event_since_ns) {
    partition.open_event_since_ns = partition.core->get_poll_time_ns();
  }
  if (std::exchange(has_snapshot_, false)) joining_ &= ~make_partition_set(current_, current_);
  is_in_turn_ = false;
  current_ = (current_ + 1) % kMaxPartitionCount;
}

// The status also changes without a step of any core, when the subscription loses or gains a partition.
PollStep PartitionedSubscriber::finish_poll() noexcept {
  switch_batch(*batches_[reported_partition_]);
  const Status status = combine_reported_statuses();
  return std::exchange(index_.status, status) != status ? PollStep::kCombinedStatus : PollStep::kDone;
}

inline PollStep PartitionedSubscriber::translate_step(PollStep step) noexcept {
  if (batch_->instrument_count > handles_.get_handles(current_).size()) [[unlikely]]
    add_handles(current_);
  if (step == PollStep::kDone) {
    finish_turn();
    if (index_.status != Status::kLive || !has_open_event(*batch_)) return step;
    index_.status = Status::kStale;
    return PollStep::kCombinedStatus;
  }
  reported_partition_ = current_;
  if (!std::exchange(has_callbacks_, true)) {
    for (PartitionSet rest = unpolled_; rest != 0; rest &= rest - 1)
      partitions_[std::countr_zero(rest)].core->record_state_deadline();
  }
  const std::span<const InstrumentHandle> handles = handles_.get_handles(current_);
  switch (step) {
    case PollStep::kUpdates:
      translate_updates();
      return step;
    case PollStep::kPastUpdate:
      batch_->past_delivery.instrument = handles[batch_->past_delivery.instrument.index];
      batch_->past_update.instrument_id = translate_id(batch_->past_update.instrument_id);
      return step;
    case PollStep::kChange:
      batch_->change.instrument = handles[batch_->change.instrument.index];
      is_change_translated_ = true;
      ++partitions_[current_].change_count;
      return step;
    case PollStep::kSnapshot:
      return translate_snapshot();
    case PollStep::kStatus:
      return report_partition_status();
    default:
      return step;
  }
}

// The core applies its own copies after the callbacks, so they keep its handles.
inline void PartitionedSubscriber::translate_updates() noexcept {
  const InstrumentHandle* const handles = handles_.get_handles(current_).data();
  const std::uint32_t first_index = handles[0].index;
  const std::uint32_t run_size = handles_.get_run_size(current_);
  const std::uint32_t partition_count = rule_.get_count();
  const std::uint32_t partition = current_;
  // A span can reach to the end of the step's last event.
  const detail::PendingUpdate* const end = batch_->updates.data() + batch_->find_event_end(batch_->end_update_index);
  DeliveredUpdate* copy = translated_updates_.data();
  for (const auto* pending = batch_->updates.data() + batch_->delivered_count; pending != end; ++pending, ++copy) {
    *copy = *pending;
    copy->update.instrument_id = pending->update.instrument_id * partition_count + partition;
    const std::uint32_t handle = pending->instrument.index;
    copy->instrument = {handle < run_size ? first_index + handle : handles[handle].index};
    copy->is_event_end = detail::ends_event(*pending);
  }
}

PollStep PartitionedSubscriber::translate_snapshot() noexcept {
  Partition& partition = partitions_[current_];
  const std::span<const InstrumentHandle> handles = handles_.get_handles(current_);
  const std::optional<ReaderPosition> lost_position = std::exchange(partition.lost_position, std::nullopt);
  forget_unsubscribed_gaps();
  changed_instruments_.clear();
  if (lost_position) {
    // This core does not know the earlier states, and an instrument can have lost its definition.
    for (std::uint32_t handle = 0; handle < handles.size(); ++handle) {
      if (!partition.core->get_table().is_followed(handle)) continue;
      changed_instruments_.push_back(handles[handle]);
      partition.core->request_change(handle);
    }
  } else {
    for (const InstrumentHandle instrument : batch_->snapshot.changed_instruments)
      changed_instruments_.push_back(handles[instrument.index]);
  }
  batch_->snapshot.changed_instruments = changed_instruments_;
  has_snapshot_ = true;
  if (!lost_position) return PollStep::kSnapshot;
  batch_->gap = {GapCause::kEpochChange, lost_position->epoch, lost_position->sequence + 1, kUnknownSequence};
  queued_step_ = PollStep::kSnapshot;
  return PollStep::kGap;
}

// A repeated kStale tells the program that the prices of one more partition have expired.
PollStep PartitionedSubscriber::report_partition_status() noexcept {
  joining_ &= ~make_partition_set(current_, current_);
  if (batch_->status == Status::kLive) recovered_partition_ = current_;
  const Status status = combine_reported_statuses();
  if (std::exchange(index_.status, status) != status || batch_->status != Status::kLive)
    queued_step_ = PollStep::kCombinedStatus;
  return PollStep::kPartitionStatus;
}

PollStep PartitionedSubscriber::report_former_partition() noexcept {
  switch_batch(idle_batch_);
  idle_batch_.partition = static_cast<std::uint32_t>(std::countr_zero(former_fresh_));
  index_.status = combine_reported_statuses();
  former_fresh_ &= former_fresh_ - 1;
  queued_step_ = PollStep::kCombinedStatus;
  return PollStep::kPartitionStatus;
}

void PartitionedSubscriber::finish_change() noexcept {
  is_change_translated_ = false;
  batch_->change.instrument = {handles_.get_locations()[batch_->change.instrument.index].handle};
  partitions_[current_].core->finish_change();
}

bool PartitionedSubscriber::can_rule_change() const noexcept {
  return (index_.status != Status::kLive || joining_ != 0) && !is_in_turn_ && queued_step_ == PollStep::kDone &&
         former_fresh_ == 0;
}

bool PartitionedSubscriber::has_own_work() const noexcept {
  return queued_step_ != PollStep::kDone || former_fresh_ != 0 || open_ != needed_ ||
         combine_reported_statuses() != index_.status;
}

void PartitionedSubscriber::begin_pending_work() noexcept {
  pending_ = open_;
  overdue_ = skipped_;
  for (Partition& partition : partitions_) {
    if (partition.core) partition.pending_work = partition.core->get_pending_work();
    partition.change_count = 0;
  }
}

bool PartitionedSubscriber::update_pending_work() noexcept {
  for (PartitionSet rest = pending_; rest != 0; rest &= rest - 1) {
    const auto index = static_cast<std::uint32_t>(std::countr_zero(rest));
    Partition& partition = partitions_[index];
    if (!partition.core->update_pending_work(partition.pending_work, std::exchange(partition.change_count, 0)))
      pending_ &= ~make_partition_set(index, index);
  }
  return pending_ != 0;
}

std::int64_t PartitionedSubscriber::get_fresh_until_ns() const noexcept {
  std::int64_t fresh_until_ns = former_fresh_ != 0 ? kNeverFreshNs : std::numeric_limits<std::int64_t>::max();
  for (PartitionSet rest = open_ & ~joining_; rest != 0; rest &= rest - 1) {
    const detail::PollBatch& batch = *batches_[std::countr_zero(rest)];
    fresh_until_ns = has_open_event(batch) ? kNeverFreshNs : std::min(fresh_until_ns, batch.fresh_until_ns);
  }
  return fresh_until_ns;
}

// Describes the first partition that is not live or, if all are, the first that lacks a state.
std::string PartitionedSubscriber::describe_staleness() const {
  const std::int64_t now_ns = idle_batch_.clock();
  std::vector<SubscriberCore*> cores = cores_;
  const auto live_cores = std::ranges::stable_partition(
      cores, [&](const SubscriberCore* core) { return core->get_status(now_ns) != Status::kLive; });
  for (SubscriberCore* const core : cores) {
    core->get_batch().apply_delivered_updates();
    const std::string description = core->describe_staleness();
    if (description.empty()) continue;
    return "partition " + std::to_string(core->get_batch().partition) + " (" + std::to_string(live_cores.size()) +
           " of " + std::to_string(cores.size()) + " subscribed partitions are live): " + description;
  }
  return {};
}

StaleReason PartitionedSubscriber::get_stale_cause() const noexcept {
  const auto stale =
      std::ranges::find_if(cores_, [](SubscriberCore* core) { return core->get_batch().status != Status::kLive; });
  const SubscriberCore* const core = stale != cores_.end() ? *stale : find_core(recovered_partition_);
  return core != nullptr ? core->get_stale_cause() : StaleReason::kNone;
}

}  // namespace furlong
