#pragma once

#include <deque>
#include <map>

#include "furlong/clock.hpp"
#include "simulation/feed_run.hpp"

namespace furlong::simulation {

// What a correct wall clock shows when the simulation's time is 0.
inline constexpr std::int64_t kWallOriginNs = 1'800'000'000 * kSecondNs;

// A position in the FeedModel: before the update at `index` of a run.
struct Cursor {
  std::uint32_t run_index = 0;
  std::uint64_t index = 0;
  friend bool operator==(const Cursor&, const Cursor&) = default;
};

// The upstream source: its clock, and every run of its sender and of stray senders.
class FeedModel {
 public:
  // now_ns is the simulation's time, and must outlive this object.
  FeedModel(Random& random, std::uint32_t max_instruments, FaultKinds kinds, const std::int64_t& now_ns)
      : random_(random), max_instruments_(max_instruments), kinds_(kinds), now_ns_(now_ns) {
    are_heartbeats_untimed = kinds.contains(FaultKind::kUntimedHeartbeats);
    run_index_ = add_run(kWallOriginNs - 3600 * kSecondNs);
  }

  // Restarts the feed's sender: ids are shuffled, and every symbol is undefined again.
  void start_session() { start_session(std::max(get_clock_ns(), get_run().get_session_start_ns() + 1)); }
  void start_session(std::int64_t session_start_ns);
  // Returns the index of a new run, which is not the feed's. Its sender's clock is ahead by clock_lead_ns.
  [[nodiscard]] std::uint32_t add_run(std::int64_t session_start_ns, std::int64_t clock_lead_ns = 0);
  [[nodiscard]] FeedItem take_item(std::uint32_t run_index) {
    return runs_[run_index].take_item(read_clock_ns(run_index, now_ns_), now_ns_);
  }

  [[nodiscard]] std::int64_t get_clock_ns() const { return read_clock_ns(run_index_, now_ns_); }
  [[nodiscard]] std::int64_t read_clock_ns(std::uint32_t run_index, std::int64_t true_ns) const {
    return kWallOriginNs + true_ns + true_ns * clock_drift_ppm / 1'000'000 + clock_error_ns +
           clock_leads_ns_[run_index];
  }
  [[nodiscard]] std::uint32_t get_run_count() const { return static_cast<std::uint32_t>(runs_.size()); }
  [[nodiscard]] std::uint32_t get_run_index() const { return run_index_; }  // Of the feed's sender.
  [[nodiscard]] FeedRun& get_run() { return runs_[run_index_]; }
  [[nodiscard]] FeedRun& get_run(std::uint32_t run_index) { return runs_[run_index]; }
  [[nodiscard]] const FeedRun& get_run() const { return runs_[run_index_]; }
  [[nodiscard]] const FeedRun& get_run(std::uint32_t run_index) const { return runs_[run_index]; }
  [[nodiscard]] std::uint32_t get_symbol_count() const { return get_run().get_symbol_count(); }
  [[nodiscard]] FaultKinds get_fault_kinds() const { return kinds_; }
  [[nodiscard]] bool has_reused_session() const { return has_reused_session_; }
  // Whether a feed gap can hide that an id has another symbol.
  [[nodiscard]] bool can_reassign_ids() const {
    using enum FaultKind;
    return has_reused_session_ ||
           kinds_.contains_any({kSymbolMoves, kBadUpdates, kManyBadUpdates, kDifferentIds, kPartition});
  }

  // An unsequenced handler numbers the messages from first_sequence on as 1, 2 and so on.
  void add_private_session(std::uint64_t session_id, std::uint64_t first_sequence) {
    private_offsets_[session_id] = first_sequence - 1;
  }
  // Every cursor that `position` can mean. There are several if runs have the same session start.
  [[nodiscard]] std::vector<Cursor> find_cursors(FeedPosition position) const;
  [[nodiscard]] bool is_earlier(const Cursor& cursor, const Cursor& other) const;
  // `update` as the feed handler on a publisher's host passes it on.
  [[nodiscard]] Update normalize_update(Update update, std::uint32_t host_index) const;

  std::int64_t clock_error_ns = 0;
  std::int64_t clock_drift_ppm = 0;
  bool are_heartbeats_untimed = false;

 private:
  Random& random_;
  std::uint32_t max_instruments_;
  FaultKinds kinds_;
  const std::int64_t& now_ns_;
  std::deque<FeedRun> runs_;
  std::vector<std::int64_t> clock_leads_ns_;                // By run index.
  std::map<std::uint64_t, std::uint64_t> private_offsets_;  // By session id.
  std::uint32_t run_index_ = 0;
  bool has_reused_session_ = false;
};

}  // namespace furlong::simulation
