#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "feed/files/market_table.hpp"

namespace furlong {

// Follows a feed's entries, and restates its instruments one by one between events, evenly over cycle_ns.
class RefreshCycle {
 public:
  // No page fault delays an entry with an id below max_instruments.
  RefreshCycle(std::int64_t cycle_ns, std::uint32_t max_instruments) : cycle_ns_(static_cast<double>(cycle_ns)) {
    if (max_instruments != 0) table_.set_state(max_instruments - 1, {});
    defined_ids_.reserve(max_instruments);
  }

  // time_ns does not decrease.
  void apply_entry(const Update& entry, std::int64_t time_ns) {
    entry_time_ns_ = time_ns;
    if (!is_marker(entry.kind)) is_inside_event_ = (entry.flags & kEndOfEventFlag) == 0;
    const bool is_new = entry.kind == UpdateKind::kDefinition && !table_.is_defined(entry.instrument_id);
    if (!table_.is_live() || (is_new && defined_ids_.empty())) position_ns_ = static_cast<double>(time_ns);
    if (is_new) defined_ids_.push_back(entry.instrument_id);
    table_.apply_entry(entry);
  }

  // Before an entry with time_ns. An event ends at its flag or, in a feed that does not set the flag, when time
  // advances.
  [[nodiscard]] bool is_refresh_due(std::int64_t time_ns) const noexcept {
    return (static_cast<double>(time_ns) - position_ns_) * static_cast<double>(defined_ids_.size()) >= cycle_ns_ &&
           (!is_inside_event_ || time_ns > entry_time_ns_) && table_.is_live();
  }

  // Emits the next instrument, and returns the time at which it was due. There must be an instrument.
  std::int64_t refresh_instrument(const EmitFunction& emit) {
    position_ns_ += cycle_ns_ / static_cast<double>(defined_ids_.size());
    if (next_index_ == defined_ids_.size()) next_index_ = 0;
    table_.emit_instrument(defined_ids_[next_index_++], emit);
    return static_cast<std::int64_t>(std::min<double>(position_ns_, kMaxScheduledTimeNs));
  }

  // Leaves at most one cycle due at time_ns.
  void skip_missed_cycles(std::int64_t time_ns) noexcept {
    position_ns_ = std::max(position_ns_, static_cast<double>(time_ns) - cycle_ns_);
  }

  [[nodiscard]] const MarketTable& get_table() const noexcept { return table_; }
  [[nodiscard]] std::size_t get_instrument_count() const noexcept { return defined_ids_.size(); }

 private:
  double cycle_ns_;
  MarketTable table_;
  std::vector<std::uint32_t> defined_ids_;
  std::size_t next_index_ = 0;
  double position_ns_ = 0;  // When the last refresh was due.
  std::int64_t entry_time_ns_ = 0;
  bool is_inside_event_ = false;
};

}  // namespace furlong
