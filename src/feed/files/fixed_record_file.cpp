#include "feed/files/fixed_record_file.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <vector>

#include "feed/files/block_format.hpp"
#include "feed/files/entry_validator.hpp"

namespace furlong {
namespace {

struct FixedHeader {
  std::array<char, 8> magic{};
  std::uint32_t version = 1;
  std::uint32_t record_size = 48;
  std::uint64_t record_count = 0;
  std::int64_t duration_ns = 0;        // The last scheduled time.
  std::uint32_t instrument_count = 0;  // The highest instrument_id plus one.
  std::array<std::uint32_t, 5> reserved{};
  std::uint64_t checksum = 0;  // Of the records, in chunks that each seed the next. 0: the file has none.
};

struct FixedRecord {
  std::int64_t scheduled_time_ns = 0;
  Update update;
};
static_assert(sizeof(FixedHeader) == 64 && sizeof(FixedRecord) == FixedHeader{}.record_size);

constexpr std::size_t kChunkRecordCount = 1024;

class FixedRecordTrace final : public BufferedTrace {
 public:
  FixedRecordTrace(ByteStream stream, std::uint32_t max_instruments)
      : stream_(std::move(stream)),
        header_(read_unaligned<FixedHeader>(stream_.read_bytes(sizeof(header_)), 0)),
        validator_(header_.instrument_count, "the header's instrument_count") {
    const InputFile& file = stream_.get_file();
    if (header_.record_size != sizeof(FixedRecord)) {
      file.throw_error(fmt::format("record_size={} must be {}", header_.record_size, sizeof(FixedRecord)));
    }
    if (header_.instrument_count > max_instruments) {
      file.throw_error(
          fmt::format("instrument_count={} exceeds max_instruments={}", header_.instrument_count, max_instruments));
    }
  }

 private:
  bool decode_next() override {
    const TraceBuffer entries = add_entries(std::min<std::uint64_t>(kChunkRecordCount, header_.record_count - index_));
    const auto bytes = stream_.read_bytes(entries.size() * sizeof(FixedRecord));
    if (!bytes.empty() && header_.checksum != 0) checksum_ = compute_file_checksum(bytes, checksum_);
    for (std::size_t index = 0; index < entries.size(); ++index, ++index_) {
      const auto record = read_unaligned<FixedRecord>(bytes, index * sizeof(FixedRecord));
      validate_record(record);
      entries.times_ns[index] = record.scheduled_time_ns;
      entries.updates[index] = record.update;
    }
    if (index_ == header_.record_count) validate_end();
    return index_ != header_.record_count;
  }

  void validate_record(const FixedRecord& record) {
    const Update& update = record.update;
    const bool is_gap = update.kind == UpdateKind::kFeedGap;
    if (is_gap && update.feed_gap.first_missing_sequence != sequence_) {
      throw_record_error(fmt::format("a feed gap needs first_missing_sequence={}", sequence_));
    }
    if (is_marker(update.kind)) throw_record_error("kind must not be a marker in version 1");
    if (!validator_.accept_entry(record.scheduled_time_ns, update)) throw_record_error(validator_.get_error());
    sequence_ = is_gap ? update.feed_gap.next_sequence : sequence_ + 1;
  }

  void validate_end() {
    const InputFile& file = stream_.get_file();
    if (!stream_.is_at_end()) file.throw_error(fmt::format("damaged: data follows record_count={} records", index_));
    if (checksum_ != header_.checksum) file.throw_error("damaged: wrong checksum");
    if (validator_.get_time_ns() != header_.duration_ns) {
      file.throw_error(fmt::format("duration_ns={} must be the last scheduled time, {}", header_.duration_ns,
                                   validator_.get_time_ns()));
    }
  }

  [[noreturn]] void throw_record_error(std::string_view reason) const {
    stream_.get_file().throw_error(
        fmt::format("record {} at byte {}: {}", index_, sizeof(header_) + index_ * sizeof(FixedRecord), reason));
  }

  ByteStream stream_;
  FixedHeader header_;
  EntryValidator validator_;
  std::uint64_t index_ = 0;
  std::uint64_t sequence_ = 1;
  std::uint64_t checksum_ = 0;
};

}  // namespace

std::unique_ptr<Trace> open_fixed_record_trace(ByteStream stream, const FileOptions& options) {
  return std::make_unique<FixedRecordTrace>(std::move(stream), options.max_instruments);
}

std::uint64_t write_fixed_record_feed(Trace& trace, OutputFile& output) {
  FixedHeader header;
  std::ranges::copy(kBinaryFeedMagic, header.magic.begin());
  output.append_value(header);
  std::vector<FixedRecord> records;
  const auto write_chunk = [&] {
    header.checksum = compute_file_checksum(std::as_bytes(std::span(records)), header.checksum);
    header.record_count += records.size();
    header.duration_ns = records.back().scheduled_time_ns;
    output.append(std::as_bytes(std::span(records)));
    records.clear();
  };
  std::uint64_t sequence = 1;
  visit_trace(trace, [&](std::int64_t time_ns, const Update& update) {
    records.push_back({time_ns, update});
    if (update.kind == UpdateKind::kFeedGap) {
      records.back().update.feed_gap = {sequence, sequence + get_missing_count(update)};
      sequence += get_missing_count(update);
    } else {
      header.instrument_count = std::max(header.instrument_count, update.instrument_id + 1);
      ++sequence;
    }
    if (records.size() == kChunkRecordCount) write_chunk();
  });
  if (!records.empty()) write_chunk();
  output.overwrite_start(std::as_bytes(std::span(&header, 1)));
  output.commit();
  return header.record_count;
}

}  // namespace furlong
