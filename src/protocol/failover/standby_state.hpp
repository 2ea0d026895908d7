#pragma once

#include <array>
#include <functional>
#include <optional>

#include "protocol/cluster_config.hpp"
#include "protocol/failover/stream_comparator.hpp"
#include "wire/wire.hpp"

namespace furlong {

// The bound of an active publisher's host on its own clock.
inline constexpr ClockBound kOwnClockBound{0, kMaxTimeNs, kMaxTimeNs};

// What a standby has of the upstream feed. Its epoch can start in two ways: as a continuation of its host's segment,
// from the retained updates, or from a table of its own.
//
// Invariant: the table is one base (an empty table, a handler's snapshot or a copy of the segment's) plus the feed's
// later messages and gaps. With the pending retained updates it is at get_feed_position(). Tables are never merged.
class StandbyState {
 public:
  // is_feed_shared: every publisher gets the same updates, so equal positions prove equal ids.
  StandbyState(const ClusterConfig& config, SegmentWriter& writer, std::uint64_t first_sequence, bool is_feed_shared);

  void start_session(const StateVersion& version) noexcept;
  void adopt_generation(std::uint64_t generation) noexcept { generation_ = generation; }
  void apply_updates(const UpdateRun& run, std::int64_t origin_time_ns) noexcept {
    if (get_pending_count() + run.updates.size() > retained_.get_capacity()) [[unlikely]]
      return apply_overflowing_run(run, origin_time_ns);
    retained_.append(run, origin_time_ns);
  }
  // For idle time, since the table would take a third of a burst's. Returns whether it did any work.
  bool advance_table() noexcept {
    if (get_pending_count() < kTableBatchSize) return false;
    replay_updates(kTableBatchSize);
    return true;
  }
  // It also ends the retained feed.
  void apply_gap(std::uint64_t next_sequence, const StatedLoss& stated_loss) noexcept;
  // For a loss that its feed has reached. False if the table may have a value from before it, and so needs a gap.
  [[nodiscard]] bool try_include_loss(const StatedLoss& stated_loss) noexcept;
  // `updates` are not validated, and are exact before the message next_sequence.
  void load_snapshot(std::uint64_t next_sequence, const StatedLoss& stated_loss,
                     std::span<const Update> updates) noexcept;
  // For a publisher that stops writing: the segment's table is its own state.
  void restart_from_segment() noexcept;

  // Does nothing for fewer than min_count new records.
  void compare_with_stream(std::uint64_t min_count, std::uint64_t max_count = UINT64_MAX) noexcept;
  // The periodic form, which compares a slice. Its host's readers wait for the same thread, so during a backlog of the
  // stream a verified standby compares only what would soon be overwritten (journal/crashes-at-the-peak.md).
  void advance_comparison(std::uint64_t min_count, bool has_stream_backlog) noexcept;
  // Compares the symbols and copies the segment's table, where that is needed. False if it read no whole table.
  bool reconcile_tables() noexcept;
  [[nodiscard]] const StreamComparator& get_comparator() const noexcept { return comparator_; }

  // The retained updates that the table lacks.
  [[nodiscard]] std::uint64_t get_pending_count() const noexcept { return retained_.get_indexes().end - table_index_; }
  StateTable& apply_pending_updates() noexcept;  // Returns its own table.
  [[nodiscard]] const RetainedFeed& get_retained_feed() const noexcept { return retained_; }
  // That of a stream with all of its updates.
  [[nodiscard]] FeedPosition get_feed_position() const noexcept {
    return {table_.get_position().feed_session_id, retained_.get_sequences().end};
  }
  [[nodiscard]] const FeedCoverage& get_table_coverage() const noexcept { return table_.get_position().coverage; }
  // Of the best epoch that it could start, once its feed has reached the segment.
  [[nodiscard]] FeedCoverage get_coverage() const noexcept;

  // True if the segment is of its session, and is known to have the same ids.
  [[nodiscard]] bool is_segment_verified() const noexcept;
  // The first retained update that the segment lacks, if they continue it, no state is lost that way, and the sender
  // could read them all from the ring.
  [[nodiscard]] std::optional<std::uint64_t> find_continuation() const noexcept;
  // The number of updates that the continuation would write, or 0.
  [[nodiscard]] std::uint64_t get_backlog_size() const noexcept {
    return retained_.get_indexes().end - find_continuation().value_or(retained_.get_indexes().end);
  }
  [[nodiscard]] std::uint64_t get_max_write_count() const noexcept { return max_write_count_; }
  // Appends the retained updates with `indexes` to the segment.
  void write_retained(const Range& indexes) noexcept;
  // Unless `observer` is null, write_retained commits slices of the updates, and calls it between them.
  void set_write_observer(const std::function<void()>* observer) noexcept { write_observer_ = observer; }
  // Installs its table as the start of `epoch`.
  void install_table(const Epoch& epoch, std::uint64_t flags) noexcept;

 private:
  // The table overlaps cache misses only within a call (journal/linked-standby.md).
  static constexpr std::uint64_t kTableBatchSize = 128;

  void replay_updates(std::uint64_t max_count) noexcept;
  void skip_by_copying() noexcept;
  // For updates that would overwrite pending ones.
  void apply_overflowing_run(UpdateRun run, std::int64_t origin_time_ns) noexcept;
  // An empty table of the session, with a feed gap before the message next_sequence.
  void clear_table(std::uint64_t next_sequence, const StatedLoss& stated_loss) noexcept;
  [[nodiscard]] bool is_segment_in_session() const noexcept;
  [[nodiscard]] bool is_segment_usable() const noexcept {
    return is_segment_in_session() && !comparator_.is_diverged();
  }
  // The first retained update that the segment lacks, if they continue it.
  [[nodiscard]] std::optional<std::uint64_t> find_retained_index() const noexcept;
  // The same, if its table is at least as complete.
  [[nodiscard]] std::optional<std::uint64_t> find_extension() const noexcept;
  // With the retained updates from next_index on.
  [[nodiscard]] bool has_segment_every_field(std::uint64_t next_index) noexcept;
  void copy_table(std::uint64_t next_index) noexcept;
  // A matching update proves only that its own instrument has the same id.
  [[nodiscard]] bool has_skipped_symbols() const noexcept {
    return !is_feed_shared_ && comparator_.needs_symbol_check();
  }
  void check_skipped_symbols() noexcept;
  void on_divergence() noexcept;

  const ClusterConfig& config_;
  SegmentWriter& writer_;
  StateTable table_;
  RetainedFeed retained_;
  std::uint64_t table_index_ = 0;                  // The first retained update that the table lacks.
  std::array<Update, 2 * kTableBatchSize> batch_;  // Scratch space for the table's input.
  StreamComparator comparator_;
  const std::function<void()>* write_observer_ = nullptr;
  std::uint64_t first_sequence_;
  std::uint64_t max_write_count_;
  bool is_feed_shared_;
  std::uint64_t generation_ = 0;
  // The position of its last gap without a jump or a new StatedLoss. Only a segment beyond it can account for that.
  std::uint64_t refusal_sequence_ = 0;
  std::optional<std::uint64_t> own_install_position_;  // Of the segment when this publisher last wrote it.
  bool has_trade_summaries_ = false;                   // Its table has had one from a message of this session.
  bool has_copied_stream_ = false;  // The table has entries that another publisher's feed handler made.
};

}  // namespace furlong
