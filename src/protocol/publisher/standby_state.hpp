#pragma once

#include <array>
#include <optional>

#include "protocol/cluster_config.hpp"
#include "protocol/publisher/stream_comparator.hpp"
#include "protocol/publisher/unpublished_fields.hpp"
#include "wire/wire.hpp"

namespace furlong {

// The bound of an active publisher's host on its own clock.
inline constexpr ClockBound kOwnClockBound{0, kMaxTimeNs, kMaxTimeNs};

// What a standby has of the upstream feed. Its epoch can start in two ways: as a continuation of its host's segment,
// from the retained updates, or from a table of its own.
//
// If it missed part of the feed, the segment's table plus the retained updates make its own table complete again.
class StandbyState {
 public:
  // is_feed_shared: every publisher gets the same updates, so equal positions prove equal ids.
  StandbyState(const ClusterConfig& config, SegmentWriter& writer, std::uint64_t first_sequence, bool is_feed_shared);

  void start_session(const StateVersion& version) noexcept;
  void set_reset_time(std::uint64_t reset_ms) noexcept { times_.reset_ms = reset_ms; }
  // True if the reset of `other` voids its table, or the segment that completes it.
  [[nodiscard]] bool is_voided_by(const StateTimes& other) const noexcept;
  void apply_updates(const UpdateRun& run, std::int64_t origin_time_ns) noexcept {
    if (get_pending_count() + run.updates.size() > retained_.get_capacity() ||
        run.numbering == UpdateRun::Numbering::kRestated) [[unlikely]] {
      apply_special_run(run, origin_time_ns);
      return;
    }
    retained_.append(run, origin_time_ns);
    if (!is_feed_shared_ && get_pending_count() >= kTableBatchSize && !is_catching_up())
      advance_table(run.updates.size());
  }
  // With a shared feed it is called only while idle, since the table would take a third of a burst's time. Returns
  // whether it did any work.
  bool advance_table(std::uint64_t extra_count = 0) noexcept {
    if (get_pending_count() < kTableBatchSize) return false;
    replay_updates(kTableBatchSize + extra_count);
    return true;
  }
  void apply_gap(std::uint64_t next_sequence) noexcept;
  void restart_after_gap(std::uint64_t next_sequence) noexcept;  // A feed gap that also ends the retained feed.
  // The highest that it knows of its session. It may be ahead of its own feed.
  [[nodiscard]] const StatedLoss& get_loss() const noexcept { return loss_; }
  void raise_loss(const StatedLoss& loss) noexcept { loss_ = std::max(loss_, loss); }
  [[nodiscard]] StatedLoss get_segment_loss() const noexcept {
    return is_segment_in_session() ? writer_.get_state().get_loss() : StatedLoss{};
  }
  // The segment's next feed sequence, or 0 if it is not in the session.
  [[nodiscard]] std::uint64_t get_segment_sequence() const noexcept {
    return is_segment_in_session() ? writer_.get_state().get_feed_position().next_sequence : 0;
  }
  // A feed gap without missing sequences, after which it can still continue a stream.
  void invalidate_table() noexcept;
  // The same, if its feed has reached get_loss() and its table does not cover that.
  void enforce_stated_loss() noexcept;
  // For a publisher that stops writing: the segment's table is its own state.
  void restart_from_segment() noexcept;

  // Does nothing for fewer than min_count new records.
  void compare_with_stream(std::uint64_t min_count) noexcept;
  // Compares the symbols and completes its own table, where that is needed. False if it read no whole table.
  bool reconcile_tables() noexcept;
  [[nodiscard]] const StreamComparator& get_comparator() const noexcept { return comparator_; }

  StateTable& apply_pending_updates() noexcept;  // Returns its own table.
  [[nodiscard]] const RetainedFeed& get_retained_feed() const noexcept { return retained_; }
  // That of a stream with all of its updates.
  [[nodiscard]] FeedPosition get_feed_position() const noexcept {
    return {table_.get_position().feed_session_id, retained_.get_sequences().end};
  }
  // StreamPosition::complete_from of the best epoch that it could start, once its feed has reached the segment.
  // For a private session, it is nonzero only while no instrument could be fresh.
  [[nodiscard]] std::uint64_t get_complete_from() const noexcept;

  // True if the segment is of its session, and is known to have the same ids.
  [[nodiscard]] bool is_segment_verified() const noexcept;
  // The first retained update that the segment lacks, if they continue it and no state is lost that way.
  [[nodiscard]] std::optional<std::uint64_t> find_extension() const noexcept {
    const bool is_as_complete = writer_.get_state().complete_from <= table_.get_position().complete_from;
    return is_as_complete || has_more_complete_segment() ? find_segment_end() : std::nullopt;
  }
  // The same, if the sender could also read them all from the ring.
  [[nodiscard]] std::optional<std::uint64_t> find_continuation() const noexcept;
  [[nodiscard]] std::uint64_t get_max_write_count() const noexcept { return max_write_count_; }
  // True if the stream has long lacked a field that its table has, and if an epoch of its own would lose no other.
  [[nodiscard]] bool has_unpublished_fields() const noexcept;
  // Completes a continuation, once the segment has every retained update.
  void write_unpublished_fields(std::int64_t origin_time_ns) noexcept;
  // Installs its table as the start of `epoch`.
  void install_table(const Epoch& epoch, std::uint64_t flags) noexcept;

 private:
  // The table overlaps cache misses only within a call (journal/linked-standby.md).
  static constexpr std::uint64_t kTableBatchSize = 128;

  // The retained updates that the table lacks.
  [[nodiscard]] std::uint64_t get_pending_count() const noexcept { return retained_.get_indexes().end - table_index_; }
  // The table is a quarter of a standby's work, so it waits while feed and stream are far apart.
  [[nodiscard]] bool is_catching_up() const noexcept;
  void replay_updates(std::uint64_t max_count) noexcept;
  void skip_by_copying() noexcept;
  [[nodiscard]] bool has_unknown_symbol(const Update& restated) noexcept;
  // For a restatement, and for updates that would overwrite pending ones.
  void apply_special_run(UpdateRun run, std::int64_t origin_time_ns) noexcept;
  [[nodiscard]] bool is_segment_in_session() const noexcept;
  [[nodiscard]] bool is_segment_usable() const noexcept {
    return is_segment_in_session() && !comparator_.is_diverged();
  }
  [[nodiscard]] std::optional<std::uint64_t> find_segment_end() const noexcept;
  [[nodiscard]] bool has_more_valid_fields() noexcept;  // Than the segment.
  // True if the segment has the same ids and has passed its table's last feed gap.
  [[nodiscard]] bool is_covered_by_segment() const noexcept;
  // True if its table has the earlier feed gap, but an install would lose fields that the stream has had restated.
  [[nodiscard]] bool has_more_complete_segment() const noexcept;
  // Updates unpublished_, if the tables can differ by restatements. Returns whether it read them.
  bool compare_fields() noexcept;
  // Retains only the updates that change its table or the segment, and the rest of those instruments.
  void retain_changes(const UpdateRun& restatement, std::int64_t origin_time_ns) noexcept;
  void mark_restatement(const Update& update) noexcept;
  void copy_table(std::uint64_t next_index) noexcept;
  // reconcile_tables copies no segment over unpublished fields. This gives its table the fields of both, as a
  // continuation would.
  void merge_segment_table() noexcept;
  // A matching update proves only that its own instrument has the same id.
  [[nodiscard]] bool has_skipped_symbols() const noexcept {
    return !is_feed_shared_ && comparator_.needs_symbol_check();
  }
  void check_skipped_symbols() noexcept;
  void on_divergence() noexcept;
  void cancel_restatements_before_loss() noexcept;

  SegmentWriter& writer_;
  StateTable table_;
  RetainedFeed retained_;
  std::uint64_t table_index_ = 0;                  // The first retained update that the table lacks.
  std::array<Update, 2 * kTableBatchSize> batch_;  // Scratch space of replay_updates.
  StreamComparator comparator_;
  UnpublishedFields unpublished_;
  std::uint64_t first_sequence_;
  std::uint64_t max_write_count_;
  bool is_feed_shared_;
  StateTimes times_;  // Of a table that only its own feed has filled.
  // The position of its last refused call. Only a segment beyond this sequence can have that call's updates.
  std::uint64_t refusal_sequence_ = 0;
  StatedLoss loss_;
  StatedLoss checked_loss_;                            // The same, when its restatements were last checked.
  std::optional<std::uint64_t> own_install_position_;  // Of the segment when this publisher last wrote it.
  Epoch own_epoch_;                                    // Likewise.
  bool may_have_opening_ = false;                      // The table has a restatement at sequence 1, or has been copied.
  bool has_copied_stream_ = false;      // The table has entries that another publisher's feed handler made.
  bool lacks_definitions_ = false;      // Of a private session: its own feed has stated none since it lost updates.
  bool has_restatements_ = false;       // Since its last feed gap.
  bool has_unchecked_symbols_ = false;  // It has restated a definition that the segment did not have then.
};

}  // namespace furlong
