#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <utility>

#include "feed/files/byte_stream.hpp"

namespace furlong {

// A section index and an instrument id of a DBN file.
using DbnInstrument = std::pair<std::uint32_t, std::uint32_t>;

// MBP-1 and TBBO have one record type, so a capture of both has every trade twice. An event is an instrument's trade
// records with one ts_recv and sequence, and is doubled if they are all in equal pairs. Equal fills can look the same,
// but are a minority.
class DbnDoubledTrades {
 public:
  // Reads `file` up to its end or its first error, and finds the instruments whose events are mostly doubled. Throws
  // std::runtime_error if they are too few to tell, or if only a stretch of an instrument's events is.
  explicit DbnDoubledTrades(const InputFile& file);
  ~DbnDoubledTrades();

  [[nodiscard]] bool contains(const DbnInstrument& instrument) const { return instruments_.contains(instrument); }
  // Whether such an instrument's trade record duplicates another. Its stream `offset` must not decrease between calls.
  [[nodiscard]] bool is_copy(std::uint64_t offset);

 private:
  class EventReader;

  std::set<DbnInstrument> instruments_;
  std::unique_ptr<EventReader> events_;  // It is ahead of is_copy's offset.
  std::map<std::uint64_t, bool> is_copy_by_offset_;
};

}  // namespace furlong
