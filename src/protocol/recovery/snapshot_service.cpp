#include "protocol/recovery/snapshot_service.hpp"

namespace furlong {
namespace {

constexpr std::uint64_t kMinSliceSize = 64;

Range get_index_space(std::uint64_t index) noexcept {
  return index < kFirstFormerIndex ? Range{0, kFirstFormerIndex} : Range{kFirstFormerIndex, UINT32_MAX};
}

}  // namespace

SnapshotService::SnapshotService(const HostContext& context, RecoveryOutput& output)
    : counters_(context.counters),
      output_(output),
      scheduler_(output.make_scheduler()),
      slice_(context.config.user_kind_count, context.config.book_depth),
      slice_size_(TableSlice::kMaxEntryCount),
      base_sequences_(context.config.hosts.size()) {}

void SnapshotService::on_request(const StreamState& head, std::uint32_t host_index, const RequestMessage& request,
                                 std::int64_t now_ns) noexcept {
  // A table that is not behind the host's own can be sent as a difference.
  const std::uint64_t base_sequence = request.base.precedes(head) ? request.base.next_sequence : 0;
  base_sequences_[host_index] = base_sequence;
  // The recent multicasts left out entries that this host needs.
  if (base_sequence < shared_base_sequence_) scheduler_.forget_multicasts();
  shared_base_sequence_ =
      std::min(base_sequence, scheduler_.expire_requests(now_ns) ? shared_base_sequence_ : kMaxSequence);
  const std::uint64_t first_index = request.ranges[0].begin;
  if (scheduler_.is_queued(host_index, first_index)) output_.send_status(host_index, {StatusReason::kQueued});
  // A slice can have more entries than the head. A presumed multicast counts all that is scheduled as its host's bytes.
  const Range limits = first_index < kFirstFormerIndex && scheduler_.can_multicast_to(host_index, now_ns)
                           ? get_index_range(head, 0)
                           : get_index_space(first_index);
  output_.schedule_request(scheduler_, host_index, request, limits, kTypicalEncodedStateSize, now_ns);
}

bool SnapshotService::send_chunks(const SegmentView& view, const Epoch& epoch, std::int64_t now_ns) noexcept {
  const std::optional<SendScheduler::Job> job = output_.find_job(scheduler_, kMaxSequence, slice_size_, 0, now_ns);
  if (!job || !slice_.copy_from(view, job->range) || slice_.get_position().epoch != epoch) return false;
  const Range indexes = slice_.get_indexes();
  if (indexes.is_empty()) {
    scheduler_.cancel({job->range.begin, get_index_space(job->range.begin).end}, [](std::uint32_t /*host_index*/) {});
    return true;
  }
  const std::uint64_t base_sequence =
      job->destination == SendScheduler::kRepairGroup ? shared_base_sequence_ : base_sequences_[job->destination];
  const DatagramBatch batch =
      output_.get_encoder().encode_chunks(slice_.get_position(), slice_.get_entries(), indexes, base_sequence);
  const std::uint64_t settled_count = get_chunk_range(get_last_datagram(batch)).end - indexes.begin;
  if (settled_count < indexes.get_size() || settled_count == slice_size_)
    slice_size_ = std::clamp(settled_count + settled_count / 4, kMinSliceSize, TableSlice::kMaxEntryCount);
  if (!output_.send_job(scheduler_, *job, batch, Counter::kSnapshotBytes, now_ns)) return false;
  if (indexes.begin == 0) counters_[Counter::kSnapshotsBuilt].add();
  return true;
}

}  // namespace furlong
