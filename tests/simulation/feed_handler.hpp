#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "feed/live/line_arbiter.hpp"
#include "simulation/host.hpp"
#include "simulation/planted_bug.hpp"
#include "simulation/truth.hpp"

namespace furlong::simulation {

// Turns feed items into publishing calls, for the lifetime of one publisher's process.
class FeedHandler {
 public:
  struct Context {
    Truth& truth;
    Host& host;
    std::uint32_t host_index;
    Random& random;
  };

  struct Restatement {
    std::uint64_t index = 0;  // Of the next update.
    std::int64_t time_ns = 0;
    std::vector<std::uint32_t> symbol_indexes;
  };

  FeedHandler(const Context& context, PlantedBug planted_bug);

  // Returns false if the item must be offered again.
  [[nodiscard]] bool handle_item(const FeedItem& item, std::int64_t now_ns);
  // Call it after the items of each step.
  void poll(std::int64_t now_ns);
  void forget_feed() {
    progress_.clear();
    forgotten_until_ns_ = context_.host.read_time_ns();
  }

  // The publisher got every update of the feed's run from this index on. Empty if it got none.
  [[nodiscard]] std::optional<std::uint64_t> get_first_contiguous_index() const;
  // The one with which it rejoined the feed's run, unless it has missed an update since.
  [[nodiscard]] std::optional<Restatement> find_restatement() const;
  // It has dropped updates of a reused session start, and no later message has shown the publisher that loss.
  [[nodiscard]] bool is_withholding() const { return is_withholding_; }
  // Where it last stated a loss since the last reset. Its session id is 0 if it has stated none.
  [[nodiscard]] const FeedPosition& get_loss_position() const { return loss_position_; }

 private:
  struct Progress {
    std::uint64_t end_sequence = 1;
    std::uint64_t end_index = 0;
    std::uint64_t first_contiguous_index = 0;
    std::optional<Restatement> restatement;
  };

  [[nodiscard]] bool has_kind(FaultKind kind) const { return context_.truth.feed.get_fault_kinds().contains(kind); }
  [[nodiscard]] FeedBatch make_batch(const FeedItem& item, std::int64_t now_ns);
  [[nodiscard]] bool arbitrate_datagram(const FeedBatch& batch, std::int64_t now_ns);
  void drain_arbiter(std::int64_t scanned_ns);
  [[nodiscard]] bool continues_other_run(const FeedItem& item) const;
  [[nodiscard]] bool withhold_item(const FeedItem& item);
  void record_session(const FeedBatch& batch);
  void record_empty_runs(FeedItem item, std::int64_t now_ns);
  bool follow_reset();        // True if there was one.
  bool follow_clock_reset();  // True if its publisher has just learned of one.
  void record_lowest_item(const FeedItem& item);
  void record_progress(const FeedItem& item);
  void publish_item(const FeedItem& item, const FeedBatch& batch);
  void publish_messages(const FeedItem& item, const FeedBatch& batch);
  void record_loss(const FeedPosition& position);
  // Call it after `item` was published at previous_position.
  void follow_next_session(const FeedItem& item, const FeedPosition& previous_position);
  void state_loss();
  void lose_item(const FeedItem& item, FeedBatch batch);
  void restate_symbols(const Cursor& cursor, std::uint64_t next_sequence,
                       std::span<const std::uint32_t> symbol_indexes);
  [[nodiscard]] Restatement restate_after_loss(const FeedItem& item);

  Context context_;
  PlantedBug planted_bug_;
  bool uses_batches_;
  std::int64_t private_session_;
  std::uint64_t reset_count_;
  std::uint32_t step_count_ = 0;         // FeedMark::step_count of its publisher, at the last call.
  std::int64_t forgotten_until_ns_ = 0;  // A local arrival time.
  std::deque<std::pair<std::int64_t, FeedItem>>
      held_items_;  // Those that arbiter_ may hold, with their delivery times.
  std::int64_t wall_error_ns_ = 0;
  std::int64_t hold_end_ns_ = 0;
  std::map<std::uint32_t, FeedItem> lowest_items_;          // By run, since the last reset.
  std::map<std::uint32_t, std::uint64_t> arbitrated_ends_;  // The highest end sequence, likewise.
  std::int64_t reset_ns_ = 0;
  std::int64_t last_poll_ns_ = 0;
  FeedPosition loss_position_;
  bool has_loss_before_session_ = false;  // It is a feed gap at the start of the first one.
  std::uint64_t next_session_id_ = 0;     // A later session with a heartbeat since the last new message.
  std::uint64_t lossy_session_id_ = 0;    // next_session_id_ at a stated loss, until the publisher enters it.
  bool is_withholding_ = false;
  std::optional<LineArbiter> arbiter_;
  std::vector<Update> updates_;
  std::vector<std::byte> datagram_;
  std::map<std::uint32_t, Progress> progress_;  // By run index.
  std::optional<std::uint32_t> last_run_index_;
  std::int64_t next_restatement_ns_ = 0;
  std::uint32_t restated_symbol_index_ = 0;
};

}  // namespace furlong::simulation
