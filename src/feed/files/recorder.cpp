#include "feed/files/recorder.hpp"

#include <algorithm>

#include "feed/wall_clock.hpp"

namespace furlong {

Recorder::Recorder(Subscriber& subscriber, OutputFile& output) : subscriber_(subscriber), output_(output) {
  RecordingHeader header{
      .version = kRecordingVersion, .start_time_ns = poll_time_ns_, .start_wall_time_ns = get_wall_time_ns()};
  std::ranges::copy(kRecordingMagic, header.magic.begin());
  output_.append_value(header);
  output_.flush();
}

std::size_t Recorder::poll() {
  poll_time_ns_ = get_time_ns();
  const std::size_t update_count = subscriber_.poll(*this);
  totals_.update_count += update_count;
  if (poll_time_ns_ >= next_flush_ns_) {
    output_.flush();
    next_flush_ns_ = poll_time_ns_ + kFlushIntervalNs;
  }
  return update_count;
}

void Recorder::on_update(const Update& update, const Delivery& delivery) {
  const bool is_definition = update.kind == UpdateKind::kDefinition;
  output_.append_value(EntryHeader{
      .type = EntryType::kUpdate,
      .detail = poll_time_ns_ <= delivery.fresh_until_ns,
      .valid_fields = is_definition ? subscriber_.get_last_state(delivery.instrument).valid_fields : std::uint8_t{0},
      .handle_index = delivery.instrument.index,
      .time_ns = poll_time_ns_,
      .sequence = delivery.sequence});
  output_.append_value(update);
}

void Recorder::on_gap(const Gap& gap) {
  ++totals_.gap_count;
  output_.append_value(EntryHeader{.type = EntryType::kGap,
                                   .detail = static_cast<std::uint8_t>(gap.cause),
                                   .time_ns = poll_time_ns_,
                                   .sequence = gap.first_sequence});
  output_.append_value(GapBody{gap.epoch, gap.last_sequence, gap.feed_gap});
}

void Recorder::on_snapshot(const Snapshot& snapshot) {
  ++totals_.snapshot_count;
  EntryHeader header{.type = EntryType::kSnapshot, .time_ns = poll_time_ns_, .sequence = snapshot.sequence};
  output_.append_value(header);
  output_.append_value(SnapshotBody{snapshot.epoch, snapshot.feed_position, snapshot.changed_instruments.size()});
  header.type = EntryType::kState;
  for (const InstrumentHandle instrument : snapshot.changed_instruments) {
    header.handle_index = instrument.index;
    output_.append_value(header);
    output_.append_value(subscriber_.get_last_state(instrument));
  }
}

void Recorder::on_status(Status status) {
  output_.append_value(EntryHeader{.type = EntryType::kStatus,
                                   .detail = static_cast<std::uint8_t>(status),
                                   .time_ns = poll_time_ns_,
                                   .sequence = subscriber_.get_sequence()});
}

}  // namespace furlong
