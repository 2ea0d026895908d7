#include "feed/files/binary_file.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "furlong/feed_message.hpp"

namespace furlong {

BinaryFileTrace::BinaryFileTrace(InputFile file, std::uint32_t max_instruments) : file_(std::move(file)) {
  if (!file_.starts_with(kBinaryFeedMagic) || file_.bytes.size() < sizeof(header_)) {
    file_.throw_error("not a binary feed file, or truncated inside its header");
  }
  header_ = load_value<BinaryFeedHeader>(file_.bytes, 0);
  validate_header(max_instruments);
  validate_records();
}

void BinaryFileTrace::validate_header(std::uint32_t max_instruments) const {
  if (header_.version != kBinaryFeedVersion || header_.record_size != sizeof(BinaryFeedRecord)) {
    file_.throw_error(
        fmt::format("unsupported binary feed file: version={} record_size={}; expected version={} record_size={}",
                    header_.version, header_.record_size, kBinaryFeedVersion, sizeof(BinaryFeedRecord)));
  }
  const std::size_t record_bytes = file_.bytes.size() - sizeof(header_);
  if (record_bytes % sizeof(BinaryFeedRecord) != 0 || record_bytes / sizeof(BinaryFeedRecord) != header_.record_count) {
    file_.throw_error(fmt::format("truncated or damaged: record_count={} does not match file_bytes={}",
                                  header_.record_count, file_.bytes.size()));
  }
  if (header_.instrument_count > max_instruments) {
    file_.throw_error(
        fmt::format("instrument_count={} exceeds max_instruments={}", header_.instrument_count, max_instruments));
  }
}

void BinaryFileTrace::validate_records() const {
  std::int64_t time_ns = 0;
  std::uint64_t sequence = 1;
  for (std::uint64_t index = 0; index < header_.record_count; ++index) {
    const auto throw_record_error = [&](std::string_view reason) {
      file_.throw_error(
          fmt::format("record {} at byte {}: {}", index, sizeof(header_) + index * sizeof(BinaryFeedRecord), reason));
    };
    const BinaryFeedRecord record = load_record(index);
    if (record.scheduled_time_ns < time_ns || record.scheduled_time_ns > kMaxScheduledTimeNs) {
      throw_record_error(fmt::format("scheduled_time_ns={} must be {} to 2^61", record.scheduled_time_ns, time_ns));
    }
    time_ns = record.scheduled_time_ns;
    if (record.update.kind == UpdateKind::kFeedGap) {
      const FeedGap gap = record.update.feed_gap;
      if (gap.first_missing_sequence != sequence || gap.next_sequence <= sequence ||
          gap.next_sequence > kMaxFeedSequence) {
        throw_record_error(
            fmt::format("a feed gap needs first_missing_sequence={} and a higher next_sequence up to 2^62", sequence));
      }
      sequence = gap.next_sequence;
      continue;
    }
    const PublishResult result = validate_update(record.update, header_.instrument_count);
    if (result == PublishResult::kInvalidInstrumentId) {
      throw_record_error(fmt::format("instrument_id={} must be below the header's instrument_count={}",
                                     record.update.instrument_id, header_.instrument_count));
    }
    if (result != PublishResult::kAccepted) throw_record_error(describe_result(result));
    ++sequence;
  }
  if (time_ns != header_.duration_ns) {
    file_.throw_error(fmt::format("duration_ns={} must be the last scheduled time, {}", header_.duration_ns, time_ns));
  }
}

BinaryFeedRecord BinaryFileTrace::load_record(std::uint64_t index) const noexcept {
  return load_value<BinaryFeedRecord>(file_.bytes, sizeof(header_) + index * sizeof(BinaryFeedRecord));
}

std::size_t BinaryFileTrace::read(const TraceBuffer& buffer) noexcept {
  const std::size_t count = std::min<std::uint64_t>(buffer.size(), header_.record_count - next_index_);
  for (std::size_t index = 0; index < count; ++index) {
    const BinaryFeedRecord record = load_record(next_index_ + index);
    buffer.times_ns[index] = record.scheduled_time_ns;
    buffer.updates[index] = record.update;
  }
  next_index_ += count;
  return count;
}

std::uint64_t write_binary_feed(Trace& trace, OutputFile& output) {
  BinaryFeedHeader header{.version = kBinaryFeedVersion, .record_size = sizeof(BinaryFeedRecord)};
  std::ranges::copy(kBinaryFeedMagic, header.magic.begin());
  output.append_value(header);
  std::uint64_t sequence = 1;
  visit_trace(trace, [&](std::int64_t time_ns, const Update& update) {
    BinaryFeedRecord record{time_ns, update};
    if (update.kind == UpdateKind::kFeedGap) {
      record.update.feed_gap = {sequence, sequence + get_missing_count(update)};
      sequence = record.update.feed_gap.next_sequence;
    } else {
      header.instrument_count = std::max(header.instrument_count, update.instrument_id + 1);
      ++sequence;
    }
    ++header.record_count;
    header.duration_ns = time_ns;
    output.append_value(record);
  });
  output.overwrite_start(std::as_bytes(std::span(&header, 1)));
  output.commit();
  return header.record_count;
}

}  // namespace furlong
