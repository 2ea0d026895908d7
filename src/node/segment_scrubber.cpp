#include "node/segment_scrubber.hpp"

#include <algorithm>

#include "node/host_diagnosis.hpp"
#include "os/logger.hpp"

namespace furlong {
namespace {

// A check takes its entries' cache lines from the writer. With one each 100 ms, 40,000 entries take 0.3 s.
constexpr std::uint64_t kMinEntriesPerCheck = 16'384;
constexpr std::uint64_t kMaxChecksPerTable = 32;
constexpr int kMaxAttemptCount = 3;  // A failure can also be a race with the writer.
constexpr std::int64_t kLogIntervalNs = 10 * kSecondNs;

// Everything but the entries.
bool has_intact_metadata(const SegmentView& view) noexcept {
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    if (view.has_intact_geometry() && view.has_intact_header() && view.has_same_symbols_since(UINT64_MAX) &&
        view.has_intact_table(0, 0))
      return true;
  }
  return false;
}

}  // namespace

void SegmentScrubber::check_segment(const SegmentView& view) {
  if (repaired_part_count_ != 0 && get_time_ns() >= next_log_time_ns_) {
    next_log_time_ns_ = get_time_ns() + kLogIntervalNs;
    get_logger()->warn(
        "repaired the damaged segment; check this host's memory, and what else writes to the file: part_count={}",
        repaired_part_count_.exchange(0));
  }
  if (is_repair_due()) return;
  const std::optional<StreamState> head = read_head_with_retries(view);
  if (!head || !has_intact_metadata(view)) return suspect_id_.store(kAnyPart);
  const std::uint64_t first_id = next_id_ < head->instrument_count ? next_id_ : 0;
  next_id_ = first_id + std::max(kMinEntriesPerCheck, head->instrument_count / kMaxChecksPerTable);
  if (const auto instrument_id = view.find_unreadable_entry(first_id, std::min(next_id_, head->instrument_count))) {
    next_id_ = *instrument_id + 1;
    suspect_id_ = *instrument_id;
  }
}

// The monitor often preempts the writer inside an entry. A repair reads the whole table, which takes milliseconds.
void SegmentScrubber::repair_segment(SegmentWriter& writer) noexcept {
  const std::uint64_t suspect_id = suspect_id_;
  if (suspect_id == kAnyPart || writer.find_unreadable_entry(suspect_id, suspect_id + 1))
    repaired_part_count_ += writer.repair_segment();
  suspect_id_ = kNoPart;
}

}  // namespace furlong
