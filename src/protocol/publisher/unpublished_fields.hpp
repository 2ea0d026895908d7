#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "protocol/publisher/retained_feed.hpp"
#include "protocol/state_table.hpp"
#include "segment/segment_writer.hpp"

namespace furlong {

// The fields that are valid in a standby's table and invalid in the stream. A restatement belongs to one handler, so
// StreamPosition::complete_from does not order two tables that have feed gaps.
//
// A field counts only if the standby's own handler has restated it, or if the stream has a later feed gap than the
// table. Otherwise the active publisher's handler may have withdrawn the value.
class UnpublishedFields {
 public:
  struct Comparison {
    std::uint64_t own_complete_from = 0;
    std::uint64_t segment_complete_from = 0;
    std::uint64_t own_count = 0;       // Of the fields that only the table has.
    std::uint64_t segment_count = 0;   // Of those that only the segment has.
    std::int64_t definition_lead = 0;  // The segment's number of valid definitions, minus the table's.
    bool is_lasting = false;           // The active publisher's handler has had time to restate one of the former.
  };

  explicit UnpublishedFields(std::uint32_t max_instruments) {
    marks_.reserve(max_instruments);
    pending_fields_.reserve(max_instruments);
  }

  // is_covered: the segment has passed the table's last feed gap, so a field that it has needs no mark.
  void mark_restatement(const Update& update, const SegmentWriter& writer, bool is_covered) noexcept;
  void mark_instruments(std::uint64_t instrument_count) noexcept { marks_.assign(instrument_count, kAllFieldsValid); }
  void clear() noexcept;
  [[nodiscard]] bool has_marks() const noexcept { return !marks_.empty(); }

  // The messages of `feed` from first_index on have yet to reach the segment, so the next two calls do not count
  // the fields that those state.
  void find_pending_fields(const RetainedFeed& feed, std::uint64_t first_index) noexcept;
  // True for any field that only the table has, whether marked or not.
  [[nodiscard]] bool has_more_valid_fields(const StateTable& table, SegmentWriter& writer) const noexcept;
  // Reads both tables, and with is_covered drops the marks that are no longer needed. Call it about once in 100 ms.
  // restatement_count is that of the stream so far.
  void compare_tables(const StateTable& table, SegmentWriter& writer, bool is_covered,
                      std::uint64_t restatement_count) noexcept;
  // The last result, or an empty one if either table has had a feed gap since.
  [[nodiscard]] Comparison get_comparison(const StateTable& table, const SegmentWriter& writer) const noexcept;

  // Calls visit_update with each update of a restatement of the fields, at the table's feed position. Both tables must
  // have the same ids.
  void restate_fields(const StateTable& table, SegmentWriter& writer,
                      const std::function<void(const Update&)>& visit_update) const noexcept;

 private:
  [[nodiscard]] std::uint8_t get_marked_fields(std::uint32_t instrument_id) const noexcept;
  [[nodiscard]] std::uint8_t get_pending_fields(std::uint32_t instrument_id) const noexcept {
    return instrument_id < pending_fields_.size() ? pending_fields_[instrument_id] : 0;
  }

  std::vector<std::uint8_t> pending_fields_;  // By id.
  std::vector<std::uint8_t> marks_;  // By id: the validity bits of the fields that its own handler has restated.
  Comparison comparison_;
  std::optional<std::uint32_t> watched_id_;  // An instrument that has had such a field in the last read_count_ reads.
  std::uint32_t read_count_ = 0;
  std::uint32_t idle_read_count_ = 0;  // The last reads that found any, while the stream had no restatement.
  std::uint64_t restatement_count_ = 0;
};

}  // namespace furlong
