#include "protocol/receiver/witness_repair.hpp"

#include <utility>

namespace furlong {
namespace {

constexpr std::uint32_t kMaxAttemptCount = 4;
// A witness's writer thread sends them, which delays its readers. A standby that is further behind has not only missed
// the end of the stream.
constexpr std::uint64_t kMaxUpdateCount = 1U << 16U;

bool has_restatement(const SegmentWriter& writer, std::uint64_t position, std::uint64_t end_sequence) noexcept {
  Record record;
  for (; position != writer.get_state().ring_position && writer.read_record(position, record) &&
         record.sequence < end_sequence;
       ++position) {
    if (!is_control(record.update.kind) && record.update.reserved == kRestatementStep) return true;
  }
  return false;
}

}  // namespace

void WitnessRepair::on_request(const Message& message) noexcept {
  const auto request = message.read<RequestMessage>();
  const StreamState& state = writer_.get_state();
  if (!context_.config.hosts[message.host_index].is_publisher ||
      request.cookie != context_.get_cookie(message.host_index) || !writer_.has_table() || message.epoch != state.epoch)
    return;
  const Range& range = request.ranges[0];
  const std::uint64_t first_position = writer_.find_ring_position(state, range.begin).value_or(state.ring_position);
  if (!has_restatement(writer_, first_position, std::min(range.end, range.begin + kMaxUpdateCount))) return;
  encoder_.begin_data(MessageType::kRepair, state.epoch);
  Record record;
  for (std::uint64_t position = first_position; position != state.ring_position && !encoder_.is_full() &&
                                                writer_.read_record(position, record) && record.sequence < range.end;
       ++position) {
    if (position < state.epoch_ring_position) record.origin_time_ns = kNoTimeNs;  // It is on another clock.
    if (!is_control(record.update.kind)) encoder_.add_update(record);
  }
  if (!encoder_.is_empty())
    context_.transport.send(context_.get_endpoint(message.host_index, Port::kWriter), encoder_.finish_data());
}

void WitnessRepair::on_status(const Message& message, std::int64_t now_ns) noexcept {
  const auto status = message.read<StatusMessage>();
  if (!context_.get_host().is_publisher || message.is_from_server || status.reason != StatusReason::kAnnouncement ||
      status.cookie == 0 || (message.epoch == witness_.epoch && status.next_sequence <= witness_.next_sequence))
    return;
  witness_ = {message.epoch, status.next_sequence, message.host_index, status.cookie};
  next_request_ns_ = now_ns + context_.config.takeover_timeout_ns / 4;  // Recovery servers go first.
  attempt_count_ = 0;
}

std::optional<std::uint32_t> WitnessRepair::poll(std::int64_t now_ns) noexcept {
  const StreamState& state = writer_.get_state();
  const Range range{state.next_sequence, witness_.next_sequence};
  if (witness_.epoch != state.epoch || range.end <= range.begin || range.get_size() > kMaxUpdateCount)
    return std::nullopt;
  const bool is_answered = std::exchange(has_progress_, false) && range.begin != requested_sequence_;
  if (is_answered) attempt_count_ = 0;
  if ((!is_answered && now_ns < next_request_ns_) || attempt_count_ == kMaxAttemptCount) return std::nullopt;
  ++attempt_count_;
  requested_sequence_ = range.begin;
  next_request_ns_ = now_ns + context_.config.takeover_timeout_ns / 6;
  const RequestMessage request{.header = {.type = MessageType::kRepairRequest, .epoch = state.epoch},
                               .cookie = witness_.cookie,
                               .range_count = 1,
                               .ranges = {range}};
  context_.send_message(witness_.host_index, Port::kWriter, request);
  return witness_.host_index;
}

}  // namespace furlong
