#include "protocol/recovery/snapshot_service.hpp"

namespace furlong {
namespace {

// A snapshot in transfer is replaced only after this time, so that two old transfers cannot block all new ones.
constexpr std::int64_t kMinSnapshotLifetimeNs = 500 * kMillisecondNs;
// Copying a smaller table takes less than a request timeout.
constexpr std::uint64_t kMinAnnouncedEntryCount = 50'000;

}  // namespace

SnapshotService::SnapshotService(const HostContext& context, RecoveryOutput& output)
    : counters_(context.counters),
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
  const bool is_continuation = request.snapshot_sequence != 0;
  // A snapshot that is not behind the host's own table can be sent as a difference.
  const std::uint64_t minimum_sequence =
      std::max(request.minimum_sequence, request.base.precedes(head) ? request.base.next_sequence : 0);
  SharedSnapshot* snapshot =
      is_continuation ? nullptr : provide_snapshot(view, head, host_index, minimum_sequence, now_ns);
  for (SharedSnapshot& shared : snapshots_) {
    if (shared.build_time_ns && shared.get_sequence() == request.snapshot_sequence) snapshot = &shared;
  }
  if (snapshot == nullptr) {
    output_.send_status(host_index, {is_continuation ? StatusReason::kSnapshotUnavailable : StatusReason::kPending,
                                     request.snapshot_sequence});
    return;
  }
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

SnapshotService::SharedSnapshot* SnapshotService::provide_snapshot(const SegmentView& view, const StreamState& head,
                                                                   std::uint32_t host_index,
                                                                   std::uint64_t minimum_sequence,
                                                                   std::int64_t now_ns) noexcept {
  if (head.next_sequence < minimum_sequence) return nullptr;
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
  // The host would otherwise take the silence for a failure, and a second server would send the table too.
  if (head.instrument_count >= kMinAnnouncedEntryCount)
    output_.send_status(host_index, {.snapshot_entry_count = static_cast<std::uint32_t>(head.instrument_count)});
  target->scheduler.clear();
  target->build_time_ns.reset();
  target->shared_base_sequence = kMaxSequence;
  if (!target->table.copy_from(view) || target->table.get_position().epoch != head.epoch || !view.has_intact_table())
    return nullptr;
  target->build_time_ns = now_ns;
  target->entries = target->table.make_snapshot_entries();
  target->checksum = compute_table_checksum(target->entries, target->table.get_user_values());
  counters_[Counter::kSnapshotsBuilt].add();
  return target;
}

bool SnapshotService::send_chunks(std::int64_t now_ns) noexcept {
  bool has_sent = false;
  for (SharedSnapshot& snapshot : snapshots_) {
    const std::optional<SendScheduler::Job> job =
        output_.find_job(snapshot.scheduler, kMaxSequence, kMaxSequence, now_ns);
    if (!job) continue;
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
