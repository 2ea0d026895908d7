#include "protocol/recovery/snapshot_service.hpp"

namespace furlong {
namespace {

// A snapshot in transfer is replaced only after this time, so that two old transfers cannot block all new ones.
constexpr std::int64_t kMinSnapshotLifetimeNs = 500 * kMillisecondNs;
// Copying a smaller table takes less than a request timeout.
constexpr std::uint64_t kMinAnnouncedEntryCount = 50'000;

}  // namespace

SnapshotService::SnapshotService(const HostContext& context, RecoveryOutput& output)
    : config_(context.config),
      counters_(context.counters),
      output_(output),
      snapshots_{
          {{StateTable(context.config.max_instruments, context.config.user_kind_count), output.make_scheduler()},
           {StateTable(context.config.max_instruments, context.config.user_kind_count), output.make_scheduler()}}} {}

void SnapshotService::clear() noexcept {
  for (SharedSnapshot& snapshot : snapshots_) {
    snapshot.scheduler.clear();
    snapshot.build_time_ns.reset();
  }
}

bool SnapshotService::expire_requests(std::int64_t now_ns) noexcept {
  bool has_requests = false;
  for (SharedSnapshot& snapshot : snapshots_) has_requests = snapshot.scheduler.expire_requests(now_ns) || has_requests;
  return has_requests;
}

void SnapshotService::on_request(const SegmentView& view, const StreamState& head, std::uint32_t host_index,
                                 const RequestMessage& request, std::int64_t now_ns) noexcept {
  // A snapshot that is not behind the host's own table can be sent as a difference.
  const std::uint64_t minimum_sequence =
      std::max(request.minimum_sequence, request.base.precedes(head) ? request.base.next_sequence : 0);
  SharedSnapshot* snapshot = nullptr;
  if (head.next_sequence >= minimum_sequence) {
    snapshot = find_transfer(host_index, request.snapshot_sequence);
    if (snapshot == nullptr) snapshot = provide_snapshot(view, head, host_index, minimum_sequence, now_ns);
  }
  if (snapshot == nullptr) return output_.send_status(host_index, {StatusReason::kPending});
  snapshot->minimum_sequence = std::max(snapshot->minimum_sequence, request.minimum_sequence);
  snapshot->last_request_ns = now_ns;
  const StreamPosition& position = snapshot->table.get_position();
  const std::uint64_t base_sequence = request.base.precedes(position) ? request.base.next_sequence : 0;
  snapshot->base_sequences[host_index] = base_sequence;
  if (base_sequence < snapshot->shared_base_sequence) {
    snapshot->shared_base_sequence = base_sequence;
    snapshot->scheduler.forget_multicasts();  // They left out entries that this host needs.
  }
  if (snapshot->scheduler.is_queued(host_index, request.ranges[0].begin))
    output_.send_status(host_index, {StatusReason::kQueued});
  output_.schedule_request(snapshot->scheduler, host_index, request, get_entry_range(position),
                           kTypicalEncodedStateSize, now_ns);
}

SnapshotService::SharedSnapshot* SnapshotService::find_transfer(std::uint32_t host_index,
                                                                std::uint64_t snapshot_sequence) noexcept {
  SharedSnapshot* result = nullptr;
  for (SharedSnapshot& snapshot : snapshots_) {
    if (!snapshot.build_time_ns) continue;
    if (snapshot.scheduler.has_request(host_index)) return &snapshot;
    const bool is_candidate = snapshot_sequence != 0 && snapshot.get_sequence() >= snapshot_sequence;
    if (is_candidate && (result == nullptr || snapshot.get_sequence() < result->get_sequence())) result = &snapshot;
  }
  return result;
}

SnapshotService::SharedSnapshot* SnapshotService::provide_snapshot(const SegmentView& view, const StreamState& head,
                                                                   std::uint32_t host_index,
                                                                   std::uint64_t minimum_sequence,
                                                                   std::int64_t now_ns) noexcept {
  if (snapshots_[0].build_time_ns < snapshots_[1].build_time_ns) std::swap(snapshots_[0], snapshots_[1]);
  SharedSnapshot& newer = snapshots_[0];
  SharedSnapshot& older = snapshots_[1];
  const bool is_newer_busy = newer.scheduler.expire_requests(now_ns);
  // A snapshot is worth sharing while it is being sent, or while the updates since are fewer than its entries.
  if (newer.build_time_ns && newer.get_sequence() >= minimum_sequence &&
      (is_newer_busy || head.next_sequence - newer.get_sequence() <= head.instrument_count)) {
    return &newer;
  }

  // A paced transfer has no queued request most of the time.
  SharedSnapshot* target = !is_newer_busy && newer.last_request_ns < older.last_request_ns ? &newer : &older;
  if (older.scheduler.expire_requests(now_ns)) {
    if (!is_newer_busy) {
      target = &newer;
    } else if (now_ns - older.build_time_ns.value_or(kNoTimeNs) < kMinSnapshotLifetimeNs) {
      return nullptr;
    }
  }
  announce_build(host_index, head);
  target->scheduler.clear();
  target->shared_base_sequence = kMaxSequence;
  return build_snapshot(*target, view, head.epoch, now_ns) ? target : nullptr;
}

// The host would otherwise take the silence for a failure, and a second server would send the table too.
void SnapshotService::announce_build(std::uint32_t host_index, const StreamState& head) noexcept {
  if (head.instrument_count >= kMinAnnouncedEntryCount)
    output_.send_status(host_index, {.snapshot_entry_count = static_cast<std::uint32_t>(head.instrument_count)});
}

bool SnapshotService::build_snapshot(SharedSnapshot& snapshot, const SegmentView& view, Epoch epoch,
                                     std::int64_t now_ns) noexcept {
  snapshot.minimum_sequence = 0;
  if (!snapshot.table.copy_from(view) || snapshot.table.get_position().epoch != epoch || !view.has_intact_table()) {
    snapshot.build_time_ns.reset();
    snapshot.scheduler.clear();
    return false;
  }
  snapshot.build_time_ns = now_ns;
  snapshot.entries = snapshot.table.make_snapshot_entries();
  snapshot.checksum = compute_table_checksum(snapshot.entries, snapshot.table.get_user_values());
  counters_[Counter::kSnapshotsBuilt].add();
  return true;
}

// Returns whether the snapshot is still valid.
bool SnapshotService::renew_snapshot(SharedSnapshot& snapshot, const SegmentView& view, std::int64_t now_ns) noexcept {
  const std::optional<StreamState> head = view.read_head();
  const std::uint64_t sequence = snapshot.get_sequence();
  if (!head || (sequence >= snapshot.minimum_sequence &&
                head->next_sequence <= sequence + config_.get_reorder_window_size() / 2)) {
    return true;
  }
  for (std::uint32_t host_index = 0; host_index < config_.hosts.size(); ++host_index) {
    if (snapshot.scheduler.has_request(host_index)) announce_build(host_index, *head);
  }
  return build_snapshot(snapshot, view, snapshot.table.get_position().epoch, now_ns);
}

bool SnapshotService::send_chunks(const SegmentView& view, std::int64_t now_ns) noexcept {
  bool has_sent = false;
  for (SharedSnapshot& snapshot : snapshots_) {
    const std::optional<SendScheduler::Job> job =
        output_.find_job(snapshot.scheduler, kMaxSequence, kMaxSequence, 0, now_ns);
    if (!job || !renew_snapshot(snapshot, view, now_ns)) continue;
    const std::uint64_t base_sequence = job->destination == SendScheduler::kRepairGroup
                                            ? snapshot.shared_base_sequence
                                            : snapshot.base_sequences[job->destination];
    const DatagramBatch batch =
        output_.get_encoder().encode_chunks(snapshot.table.get_position(), snapshot.entries, job->range, base_sequence,
                                            snapshot.checksum, snapshot.table.get_user_values());
    has_sent |= output_.send_job(snapshot.scheduler, *job, batch, Counter::kSnapshotBytes, now_ns);
  }
  return has_sent;
}

}  // namespace furlong
