#include "protocol/recovery/recovery_server.hpp"

#include <stdexcept>
#include <string>
#include "protocol/status_message.hpp"

namespace furlong {
namespace {

// How long requests wait for budget or for this host's own repair before the next look.
constexpr std::int64_t kPendingPollIntervalNs = 100 * kMicrosecondNs;
// A first request can be late because its host was descheduled. A retry means that the host really lacks the range.
constexpr std::int64_t kFirstRequestLingerNs = 20 * kMillisecondNs;
// A snapshot in transfer is replaced only after this time, so that two old transfers cannot block all new ones.
constexpr std::int64_t kMinSnapshotLifetimeNs = 500 * kMillisecondNs;
constexpr std::uint64_t kPrefetchDistance = 48;  // In slots.
// Copying a smaller table takes less than a request timeout.
constexpr std::uint64_t kMinAnnouncedEntryCount = 50'000;

SendScheduler make_scheduler(const ClusterConfig& config) {
  return {config.hosts.size(), config.transport == TransportKind::kMulticast};
}

// No snapshot of such a segment could be built, and hosts would wait for one forever.
void validate_segment(const SegmentView& view, const ClusterConfig& config) {
  const std::uint32_t segment_max_instruments = view.get_geometry().max_instruments;
  if (segment_max_instruments <= config.max_instruments) return;
  throw std::runtime_error("the host's writer has another configuration: segment_max_instruments=" +
                           std::to_string(segment_max_instruments) + " max_instruments=" +
                           std::to_string(config.max_instruments) + "; restart both with the same file");
}

}  // namespace

RecoveryServer::RecoveryServer(const HostContext& context, SegmentProvider& provider)
    : context_(context),
      provider_(provider),
      decoder_(context.config, context.counters),
      encoder_(context.config),
      repairs_(make_scheduler(context.config)),
      snapshots_{{{StateTable(context.config.max_instruments), make_scheduler(context.config)},
                  {StateTable(context.config.max_instruments), make_scheduler(context.config)}}},
      total_budget_(context.config.total_repair_bytes_per_second),
      host_budgets_(context.config.hosts.size(), ByteBudget(context.config.host_repair_bytes_per_second)) {
  for (std::size_t index = 0; index < context.config.hosts.size(); ++index) {
    context.counters.hosts[index].address.set(context.config.hosts[index].address);
  }
}

void RecoveryServer::refresh_head() noexcept {
  head_ = view_ ? view_->read_head() : std::nullopt;
  if (!head_) return;
  highest_epoch_ = std::max(highest_epoch_, head_->epoch);
  context_.counters[Counter::kEpochCounter].set(head_->epoch.counter);
  context_.counters[Counter::kSequence].set(head_->next_sequence - 1);
  if (head_->epoch == served_epoch_) return;
  served_epoch_ = head_->epoch;
  repairs_.clear();
  for (SharedSnapshot& snapshot : snapshots_) {
    snapshot.scheduler.clear();
    snapshot.build_time_ns.reset();
  }
}

void RecoveryServer::on_datagrams(const DatagramBatch& batch, const Endpoint& source, std::int64_t now_ns) noexcept {
  if (source == context_.get_endpoint(context_.host_index, Port::kRecovery)) return;  // Its own multicast.
  decoder_.visit_messages(batch, source, [&](const Message& message) { on_message(message, now_ns); });
}

void RecoveryServer::on_message(const Message& message, std::int64_t now_ns) noexcept {
  highest_epoch_ = std::max(highest_epoch_, message.epoch);
  if (message.type == MessageType::kProbe) {
    refresh_head();
    answer_probe(context_, message, head_, describe_segment(head_, highest_epoch_), now_ns);
  } else if (message.type == MessageType::kRepairRequest || message.type == MessageType::kSnapshotRequest) {
    on_request(message, now_ns);
  } else if (message.type == MessageType::kRepair && message.epoch == served_epoch_) {
    repairs_.complete({SendScheduler::kRepairGroup, get_data_range(message.bytes)}, now_ns);
  }
}

void RecoveryServer::on_request(const Message& message, std::int64_t now_ns) noexcept {
  const auto request = message.read<RequestMessage>();
  context_.counters[Counter::kRequestsReceived].add();
  context_.counters.hosts[message.host_index].request_count.add();
  refresh_head();
  if (request.cookie != context_.get_cookie(message.host_index)) {
    reply(message.host_index, StatusReason::kUnverified);
  } else if (!head_ || head_->epoch != message.epoch) {
    reply(message.host_index, StatusReason::kPending);  // The reply also names this server's epoch, if that is higher.
  } else if (message.type == MessageType::kRepairRequest) {
    on_repair_request(message.host_index, request, now_ns);
  } else {
    on_snapshot_request(message.host_index, request, now_ns);
  }
}

void RecoveryServer::on_repair_request(std::uint32_t host_index, const RequestMessage& request,
                                       std::int64_t now_ns) noexcept {
  const std::uint64_t first_sequence = request.ranges[0].begin;
  if (first_sequence < head_->next_sequence && !view_->find_ring_position(*head_, first_sequence)) {
    reply(host_index, StatusReason::kRepairUnavailable, first_sequence + 1);
    return;
  }
  if (request.ranges[request.range_count - 1].end > head_->next_sequence) reply(host_index, StatusReason::kPending);
  // No host holds more than its window, so none needs more.
  const Range limits{first_sequence, first_sequence + context_.config.get_reorder_window_size()};
  schedule(repairs_, host_index, request, limits, kWireRecordSize, now_ns);
}

void RecoveryServer::on_snapshot_request(std::uint32_t host_index, const RequestMessage& request,
                                         std::int64_t now_ns) noexcept {
  const bool is_continuation = request.snapshot_sequence != 0;
  // A snapshot that is not behind the host's own table can be sent as a difference.
  const std::uint64_t minimum_sequence =
      std::max(request.minimum_sequence, request.base.precedes(*head_) ? request.base.next_sequence : 0);
  SharedSnapshot* const snapshot = is_continuation ? find_snapshot(request.snapshot_sequence)
                                                   : provide_snapshot(host_index, minimum_sequence, now_ns);
  if (snapshot == nullptr) {
    reply(host_index, is_continuation ? StatusReason::kSnapshotUnavailable : StatusReason::kPending,
          request.snapshot_sequence);
    return;
  }
  const StreamPosition& position = snapshot->table.get_position();
  const std::uint64_t base_sequence = request.base.precedes(position) ? request.base.next_sequence : 0;
  snapshot->base_sequences[host_index] = base_sequence;
  if (base_sequence < snapshot->shared_base_sequence) {
    snapshot->shared_base_sequence = base_sequence;
    snapshot->scheduler.forget_multicasts();  // They left out entries that this host needs.
  }
  schedule(snapshot->scheduler, host_index, request, get_entry_range(position), sizeof(InstrumentState), now_ns);
}

void RecoveryServer::schedule(SendScheduler& scheduler, std::uint32_t host_index, const RequestMessage& request,
                              const Range& limits, std::size_t item_size, std::int64_t now_ns) noexcept {
  // What a recovery host lost, its own clients usually lost as well, and wait for. One multicast serves them all.
  const bool presumes_sharing =
      context_.config.transport == TransportKind::kMulticast && context_.config.hosts[host_index].is_recovery;
  const std::int64_t linger_ns = request.attempt == 0 ? kFirstRequestLingerNs : context_.config.request_timeout_ns / 2;
  for (const Range& requested : std::span(request.ranges).first(request.range_count)) {
    const Range range = requested.intersect(limits);
    const bool is_shared = presumes_sharing && host_budgets_[host_index].is_available(now_ns);
    if (is_shared) charge_host(host_index, range.get_size() * item_size, now_ns);
    scheduler.add_request({host_index, range, linger_ns, is_shared}, now_ns);
  }
}

void RecoveryServer::reply(std::uint32_t host_index, StatusReason reason, std::uint64_t subject) noexcept {
  Counter counter = Counter::kRequestsUnavailable;
  if (reason == StatusReason::kUnverified) counter = Counter::kRequestsUnverified;
  if (reason == StatusReason::kPending) counter = Counter::kRequestsPending;
  context_.counters[counter].add();
  StatusMessage status = describe_segment(head_, highest_epoch_);
  status.reason = reason;
  status.subject = subject;
  status.cookie = context_.get_cookie(host_index);
  context_.send_message(host_index, Port::kWriter, status);
}

RecoveryServer::SharedSnapshot* RecoveryServer::find_snapshot(std::uint64_t next_sequence) noexcept {
  for (SharedSnapshot& snapshot : snapshots_) {
    if (snapshot.build_time_ns && snapshot.get_sequence() == next_sequence) return &snapshot;
  }
  return nullptr;
}

RecoveryServer::SharedSnapshot* RecoveryServer::provide_snapshot(std::uint32_t host_index,
                                                                 std::uint64_t minimum_sequence,
                                                                 std::int64_t now_ns) noexcept {
  if (head_->next_sequence < minimum_sequence) return nullptr;
  if (snapshots_[0].build_time_ns < snapshots_[1].build_time_ns) std::swap(snapshots_[0], snapshots_[1]);
  SharedSnapshot& newer = snapshots_[0];
  SharedSnapshot& older = snapshots_[1];
  const bool is_newer_busy = newer.scheduler.expire_requests(now_ns);
  // A snapshot is worth sharing while it is being sent, or while the updates since are fewer than its entries.
  if (newer.build_time_ns && newer.get_sequence() >= minimum_sequence &&
      (is_newer_busy || head_->next_sequence - newer.get_sequence() <= head_->instrument_count)) {
    return &newer;
  }

  SharedSnapshot* target = &older;
  if (older.scheduler.expire_requests(now_ns)) {
    if (!is_newer_busy) {
      target = &newer;
    } else if (now_ns - older.build_time_ns.value_or(kNoTimeNs) < kMinSnapshotLifetimeNs) {
      return nullptr;
    }
  }
  // The host would otherwise take the silence for a failure, and a second server would send the table too.
  if (head_->instrument_count >= kMinAnnouncedEntryCount)
    reply(host_index, StatusReason::kPending, head_->instrument_count);
  target->scheduler.clear();
  target->build_time_ns.reset();
  target->shared_base_sequence = kMaxSequence;
  if (!target->table.copy_from(*view_) || target->table.get_position().epoch != served_epoch_) return nullptr;
  target->build_time_ns = now_ns;
  target->checksum = compute_table_checksum(target->table.get_entries());
  context_.counters[Counter::kSnapshotsBuilt].add();
  return target;
}

bool RecoveryServer::poll(std::int64_t now_ns) {
  if (now_ns >= next_announcement_ns_) {
    next_announcement_ns_ = now_ns + get_announcement_interval_ns(context_.config);
    if (const std::optional<SegmentView> view = provider_.find_new_segment()) {
      view_ = view;
      validate_segment(*view, context_.config);
    }
    refresh_head();
    announce_to_publishers(context_, describe_segment(head_, highest_epoch_), false);
  }
  bool has_requests = repairs_.expire_requests(now_ns);
  bool has_sent = has_requests && send_repair(now_ns);
  for (SharedSnapshot& snapshot : snapshots_) {
    if (!snapshot.scheduler.expire_requests(now_ns)) continue;
    has_requests = true;
    has_sent = send_chunks(snapshot, now_ns) || has_sent;
  }
  next_poll_ns_ = has_requests ? now_ns + kPendingPollIntervalNs : next_announcement_ns_;
  return has_sent;
}

std::optional<SendScheduler::Job> RecoveryServer::find_job(SendScheduler& scheduler, std::uint64_t available_end,
                                                           std::uint64_t max_size, std::int64_t now_ns) noexcept {
  if (!total_budget_.is_available(now_ns)) return std::nullopt;
  return scheduler.find_job(available_end, max_size,
                            [&](std::uint32_t host_index) { return host_budgets_[host_index].is_available(now_ns); });
}

bool RecoveryServer::send_repair(std::int64_t now_ns) noexcept {
  refresh_head();
  if (!head_) return false;
  std::optional<SendScheduler::Job> job =
      find_job(repairs_, head_->next_sequence, encoder_.get_max_update_count(), now_ns);
  if (!job) return false;

  encoder_.begin_data(MessageType::kRepair, served_epoch_);
  std::uint64_t sequence = job->range.begin;
  std::uint64_t position = view_->find_ring_position(*head_, sequence).value_or(head_->ring_position);
  std::array<RecordLine, 32> records;
  for (std::size_t count = records.size(); count == records.size(); sequence += count) {
    const std::size_t max_count = std::min<std::uint64_t>(records.size(), job->range.end - sequence);
    count = 0;
    for (; count != max_count && position < head_->ring_position && view_->read_record(position, records[count]);
         ++position) {
      view_->prefetch_record(std::min(position + kPrefetchDistance, head_->ring_position - 1));
      if (position < head_->epoch_ring_position) [[unlikely]] {
        records[count].origin_time_ns = head_->epoch_start.times.first_origin_time_ns;  // Its own is on another clock.
      }
      if (!is_control(records[count].update.kind)) ++count;
    }
    count = encoder_.add_updates(std::span(records).first(count));
  }
  if (encoder_.is_empty()) {
    // The ring was overwritten while the request waited.
    repairs_.cancel({0, job->range.end}, [&](std::uint32_t host_index) {
      reply(host_index, StatusReason::kRepairUnavailable, sequence + 1);
    });
    return true;
  }
  const Counter counter =
      job->destination == SendScheduler::kRepairGroup ? Counter::kRepairMulticastBytes : Counter::kRepairUnicastBytes;
  return send_job(repairs_, *job, encoder_.finish_data(), counter, now_ns);
}

bool RecoveryServer::send_chunks(SharedSnapshot& snapshot, std::int64_t now_ns) noexcept {
  const std::optional<SendScheduler::Job> job = find_job(snapshot.scheduler, kMaxSequence, kMaxSequence, now_ns);
  if (!job) return false;
  const std::uint64_t base_sequence = job->destination == SendScheduler::kRepairGroup
                                          ? snapshot.shared_base_sequence
                                          : snapshot.base_sequences[job->destination];
  const DatagramBatch batch = encoder_.encode_chunks(snapshot.table.get_position(), snapshot.table.get_entries(),
                                                     job->range, base_sequence, snapshot.checksum);
  return send_job(snapshot.scheduler, *job, batch, Counter::kSnapshotBytes, now_ns);
}

bool RecoveryServer::send_job(SendScheduler& scheduler, SendScheduler::Job job, const DatagramBatch& batch,
                              Counter counter, std::int64_t now_ns) noexcept {
  const ClusterConfig& config = context_.config;
  const bool is_multicast = job.destination == SendScheduler::kRepairGroup;
  const std::size_t size =
      context_.transport.send(is_multicast ? config.get_endpoint(config.repair_group, Port::kRepair)
                                           : context_.get_endpoint(job.destination, Port::kWriter),
                              batch);
  if (size == 0) return false;
  const auto last_datagram = batch.bytes.first(size).subspan((size - 1) / batch.datagram_size * batch.datagram_size);
  job.range.end =
      (counter == Counter::kSnapshotBytes ? get_chunk_range(last_datagram) : get_data_range(last_datagram)).end;
  scheduler.complete(job, now_ns);
  context_.counters[counter].add(size);
  if (total_budget_.charge(size, now_ns)) context_.counters[Counter::kBudgetExhaustions].add();
  if (!is_multicast) charge_host(job.destination, size, now_ns);
  return true;
}

void RecoveryServer::charge_host(std::uint32_t host_index, std::uint64_t size, std::int64_t now_ns) noexcept {
  HostCounters& counters = context_.counters.hosts[host_index];
  counters.bytes_sent.add(size);
  if (!host_budgets_[host_index].charge(size, now_ns)) return;
  counters.budget_exhaustions.add();
  context_.counters[Counter::kBudgetExhaustions].add();
}

}  // namespace furlong
