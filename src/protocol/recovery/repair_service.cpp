#include "protocol/recovery/repair_service.hpp"

namespace furlong {
namespace {

constexpr std::uint64_t kPrefetchDistance = 48;  // In slots.
// A host that is more updates behind has usually restarted or paused (journal/mirroring.md).
constexpr std::uint64_t kMaxSharedLossDistance = 1U << 17U;

// The origin time of a record from before the epoch's own is on another clock.
void convert_origin_time(const StreamState& head, std::uint64_t ring_position, Record& record) noexcept {
  if (ring_position >= head.epoch_ring_position) [[likely]]
    return;
  const bool is_in_epoch = record.sequence >= head.epoch_start.get_first_sequence();
  record.origin_time_ns = is_in_epoch ? head.epoch_start.times.first_origin_time_ns : kNoTimeNs;
}

}  // namespace

void RepairService::on_request(const SegmentView& view, const StreamState& head, std::uint32_t host_index,
                               const RequestMessage& request, std::int64_t now_ns) noexcept {
  const std::uint64_t first_sequence = request.ranges[0].begin;
  if (first_sequence < head.next_sequence && !find_copy(head, first_sequence) &&
      !view.find_ring_position(head, first_sequence)) {
    output_.send_status(host_index, {StatusReason::kRepairUnavailable, first_sequence});
    return;
  }
  if (request.ranges[request.range_count - 1].end > head.next_sequence &&
      (is_unicast_ || now_ns >= next_pending_times_ns_[host_index])) {
    next_pending_times_ns_[host_index] = now_ns + pending_interval_ns_;
    output_.send_status(host_index, {StatusReason::kPending});
  }
  requested_end_ = std::max(requested_end_, request.ranges[request.range_count - 1].end);
  // One request gets at most a reorder window. The host asks another server for what a first unicast attempt lacks.
  const Range limits{first_sequence, std::min(first_sequence + window_size_,
                                              is_unicast_ && request.attempt == 0 ? head.next_sequence : kMaxSequence)};
  output_.schedule_request(scheduler_, host_index, request, limits, kTypicalPackedUpdateSize, now_ns,
                           first_sequence + kMaxSharedLossDistance > head.next_sequence);
}

bool RepairService::send_repair(const SegmentView& view, const StreamState& head, std::int64_t now_ns) noexcept {
  BatchEncoder& encoder = output_.get_encoder();
  std::optional<SendScheduler::Job> job =
      output_.find_job(scheduler_, head.next_sequence, encoder.get_max_update_count(), credit_size_, now_ns);
  if (!job) return false;

  encoder.begin_data(MessageType::kRepair, head.epoch);
  std::uint64_t sequence = job->range.begin;
  for (; sequence != job->range.end && !encoder.is_full(); ++sequence) {
    const RepairHistory::Entry* const entry = find_copy(head, sequence);
    if (entry == nullptr) break;
    Record record = entry->record;
    convert_origin_time(head, entry->ring_position, record);
    encoder.add_update(record);
  }
  std::uint64_t position = view.find_ring_position(head, sequence).value_or(head.ring_position);
  std::array<RecordLine, 32> records;
  for (std::size_t count = records.size(); count == records.size(); sequence += count) {
    const std::size_t max_count = std::min<std::uint64_t>(records.size(), job->range.end - sequence);
    count = 0;
    for (; count != max_count && position < head.ring_position && view.read_record(position, records[count]);
         ++position) {
      view.prefetch_record(std::min(position + kPrefetchDistance, head.ring_position - 1));
      convert_origin_time(head, position, records[count]);
      if (!is_control(records[count].update.kind)) ++count;
    }
    count = encoder.add_updates(std::span(records).first(count));
  }
  if (encoder.is_empty()) {
    // The ring was overwritten while the request waited, or the record is damaged.
    scheduler_.cancel({0, job->range.end}, [&](std::uint32_t host_index) {
      output_.send_status(host_index, {StatusReason::kRepairUnavailable, sequence});
    });
    return true;
  }
  const Counter counter =
      job->destination == SendScheduler::kRepairGroup ? Counter::kRepairMulticastBytes : Counter::kRepairUnicastBytes;
  return output_.send_job(scheduler_, *job, encoder.finish_data(), counter, now_ns);
}

}  // namespace furlong
