#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "feed/feed_config.hpp"
#include "feed/files/market_table.hpp"

namespace furlong {

// Follows a feed's entries, and restates its instruments one by one between events, evenly over cycle_ns.
//
// With kDefaultRefreshCycleNs, a cycle takes kMinDefaultCycleNs if the rate allows that: one instrument for each
// kIdleIntervalNs, plus one for each kEntriesPerRefresh entries. A book counts as one more instrument for each four
// levels. So the schedule depends only on the entries and times.
class RefreshCycle {
 public:
  // No page fault delays an entry with an id below max_instruments. Books and user values also need allocate_rows.
  RefreshCycle(std::int64_t cycle_ns, std::uint32_t max_instruments)
      : cycle_ns_(cycle_ns == kDefaultRefreshCycleNs ? kMinDefaultCycleNs : static_cast<double>(cycle_ns)),
        idle_interval_ns_(cycle_ns == kDefaultRefreshCycleNs ? kIdleIntervalNs : 0) {
    if (max_instruments != 0) table_.set_state(max_instruments - 1, {});
    defined_ids_.reserve(max_instruments);
    is_listed_.resize(max_instruments);
  }

  // As MarketTable's, before the first entry.
  void allocate_rows(std::uint32_t user_kind_count, std::uint32_t book_depth) {
    table_.allocate_rows(table_.get_instrument_count(), user_kind_count, book_depth);
  }

  // time_ns does not decrease.
  void apply_entry(const Update& entry, std::int64_t time_ns) {
    if (!is_marker(entry.kind)) is_inside_event_ = detail::has_continuing_flags(entry);
    entry_credit_ = std::min(entry_credit_ + 1, kMaxEntryCredit);
    const bool is_new = entry.kind == UpdateKind::kDefinition && !is_listed(entry.instrument_id);
    if (!table_.is_live() || (is_new && defined_ids_.empty())) position_ns_ = static_cast<double>(time_ns);
    if (is_new) {
      defined_ids_.push_back(entry.instrument_id);
      is_listed_.resize(std::max<std::size_t>(is_listed_.size(), entry.instrument_id + 1));
      is_listed_[entry.instrument_id] = true;
    }
    table_.apply_entry(entry);
  }

  // Before an entry with time_ns. A refresh would end an event early.
  [[nodiscard]] bool is_refresh_due(std::int64_t time_ns) const noexcept {
    const double elapsed_ns = static_cast<double>(time_ns) - position_ns_;
    return elapsed_ns * static_cast<double>(defined_ids_.size()) >= cycle_ns_ && elapsed_ns >= get_min_interval_ns() &&
           !is_inside_event_ && table_.is_live();
  }

  // Emits the next instrument, and returns the time at which it was due. There must be an instrument.
  std::int64_t refresh_instrument(const EmitFunction& emit) {
    position_ns_ += std::max(cycle_ns_ / static_cast<double>(defined_ids_.size()), get_min_interval_ns());
    entry_credit_ -= std::min(entry_credit_, refresh_cost_);
    if (next_index_ == defined_ids_.size()) next_index_ = 0;
    // Only a kTrade could restate a trade without the volume, and readers take that kind for a new trade.
    const std::uint32_t instrument_id = defined_ids_[next_index_++];
    InstrumentState state = table_.get_state(instrument_id);
    refresh_cost_ = kEntriesPerRefresh * (1 + state.book_depth / 2);
    if (!state.has_valid(kVolumeValid)) state.valid_fields &= ~kTradeValid;
    restate_instrument(instrument_id, state, emit, table_.get_user_values());
    return static_cast<std::int64_t>(std::min<double>(position_ns_, kMaxScheduledTimeNs));
  }

  // Leaves at most one cycle due at time_ns.
  void skip_missed_cycles(std::int64_t time_ns) noexcept {
    position_ns_ = std::max(position_ns_, static_cast<double>(time_ns) - cycle_ns_);
  }

  // How many instruments can become due in duration_ns.
  [[nodiscard]] std::size_t count_refreshes(std::int64_t duration_ns) const noexcept {
    return static_cast<std::size_t>(static_cast<double>(defined_ids_.size()) * static_cast<double>(duration_ns) /
                                    cycle_ns_);
  }
  [[nodiscard]] const MarketTable& get_table() const noexcept { return table_; }
  [[nodiscard]] std::size_t get_instrument_count() const noexcept { return defined_ids_.size(); }

 private:
  static constexpr double kMinDefaultCycleNs = kSecondNs;
  static constexpr double kIdleIntervalNs = kMinDefaultCycleNs / 50'000;
  static constexpr std::uint32_t kEntriesPerRefresh = 32;  // A refresh has about four updates, so it adds an eighth.
  static constexpr std::uint32_t kMaxEntryCredit = 1U << 16U;  // More than one call of a sender usually has.

  [[nodiscard]] double get_min_interval_ns() const noexcept {
    return idle_interval_ns_ * (refresh_cost_ - std::min(entry_credit_, refresh_cost_)) / kEntriesPerRefresh;
  }
  [[nodiscard]] bool is_listed(std::uint32_t id) const noexcept { return id < is_listed_.size() && is_listed_[id]; }

  double cycle_ns_;
  double idle_interval_ns_;
  std::uint32_t entry_credit_ = 0;                   // Entries that no refresh has counted yet.
  std::uint32_t refresh_cost_ = kEntriesPerRefresh;  // Of the last refresh, in entries.
  MarketTable table_;
  std::vector<std::uint32_t> defined_ids_;  // Each once, also if it has lost its symbol and got another.
  std::vector<bool> is_listed_;             // By id.
  std::size_t next_index_ = 0;
  double position_ns_ = 0;  // When the last refresh was due.
  bool is_inside_event_ = false;
};

}  // namespace furlong
