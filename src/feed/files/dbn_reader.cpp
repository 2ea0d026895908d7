#include "feed/files/dbn_reader.hpp"

#include <fmt/format.h>

#include <utility>

namespace furlong {

DbnReader::DbnReader(ByteStream stream) : stream_(std::move(stream)), metadata_(read_dbn_metadata(stream_)) {}

bool DbnReader::read_record() {
  stream_.read_bytes(std::exchange(record_, {}).size());
  while (stream_.starts_with(kDbnMagic)) {  // No record starts so, because 'B' is not an rtype.
    metadata_ = read_dbn_metadata(stream_);
    ++section_index_;
    is_section_start_ = true;
  }
  if (stream_.is_at_end()) return false;
  header_ = read_unaligned<DbnRecordHeader>(stream_.peek_bytes(sizeof(header_)), 0);
  record_ = stream_.peek_bytes(std::size_t{4} * header_.word_count);
  if (record_.size() < sizeof(header_)) throw_size_error(sizeof(header_));
  const std::int64_t time_ns = parse_time_ns();
  if (time_ns < 0) return true;
  if (std::exchange(is_section_start_, false) && time_ns < time_ns_) {
    stream_.throw_error(
        fmt::format("several DBN files were joined, and this one starts {} ns before the end of the previous one; "
                    "name them as separate inputs, which are merged by time",
                    time_ns_ - time_ns));
  }
  time_ns_ = time_ns;
  return true;
}

// Negative if the record has no time that orders it.
std::int64_t DbnReader::parse_time_ns() const {
  const auto load_time_ns = [this](std::size_t offset) {
    const auto time_ns = read_unaligned<std::int64_t>(get_record(offset + sizeof(std::int64_t)), offset);
    return time_ns >= 0 ? time_ns : header_.event_time_ns;
  };
  using enum DbnRecordType;
  switch (header_.type) {
    case kTrade:
    case kMbp1:
    case kMbp10:
    case kConsolidatedMbp1:
    case kConsolidatedTbbo:
    case kConsolidatedBboSecond:
    case kConsolidatedBboMinute:
    case kBboSecond:
    case kBboMinute:
      return load_time_ns(32);
    case kMbo:
      return load_time_ns(40);
    case kStatus:
    case kDefinition:
    case kImbalance:
      return load_time_ns(sizeof(header_));
    case kError:  // Its ts_event is the gateway's present time, also during a replay.
    case kSymbolMapping:
      break;
  }
  return -1;
}

std::string DbnReader::parse_symbol() const {
  const std::size_t definition_offset = metadata_.version == 3 ? 238 : 200;
  const std::size_t mapping_offset = metadata_.version == 1 ? 38 : 89;
  const std::size_t offset = header_.type == DbnRecordType::kDefinition ? definition_offset : mapping_offset;
  return parse_dbn_symbol(get_record(offset + metadata_.symbol_width).subspan(offset, metadata_.symbol_width));
}

void DbnReader::throw_size_error(std::size_t min_size) const {
  stream_.throw_error(fmt::format("a record of rtype {:#04x} has {} bytes, but needs at least {}",
                                  static_cast<int>(header_.type), record_.size(), min_size));
}

}  // namespace furlong
