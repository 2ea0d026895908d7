#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "feed/live/line_arbiter.hpp"
#include "feed/live/live_format.hpp"
#include "feed/live/repair_client.hpp"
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

  FeedHandler(const Context& context, PlantedBug planted_bug, bool has_repair);

  // Returns false if the item must be offered again.
  [[nodiscard]] bool handle_item(const FeedItem& item, std::int64_t now_ns);
  // On its arrival, before handle_item: what a LineRacer does with it.
  void race_item(const FeedItem& item, std::int64_t now_ns);
  // These need has_repair.
  void handle_repair(FeedItem item, std::int64_t now_ns);
  void handle_repair_status(std::span<const std::byte> bytes, std::int64_t now_ns);
  [[nodiscard]] std::optional<FeedRepairClient::Request> make_repair_request(std::int64_t now_ns);
  // Call it after the items of each step.
  void poll(std::int64_t now_ns);
  // A publisher can learn of a reset inside any call. True if it has since the last call of this.
  bool follow_reset();

  // The publisher got every update of the feed's run from this index on. Empty if it got none.
  [[nodiscard]] std::optional<std::uint64_t> get_first_contiguous_index() const;
  // The position of the snapshot with which it rejoined the feed's run, unless it has missed an update since.
  [[nodiscard]] std::optional<std::uint64_t> find_snapshot_sequence() const;
  // Since that snapshot, its publisher has been ready to continue a stream without a feed gap, so it had that table.
  [[nodiscard]] bool has_had_gapless_table() const;
  // Makes it report a loss that no jump shows, before its next consecutive message.
  void announce_loss() { has_announced_loss_ = true; }
  // Where it last did so since a reset.
  [[nodiscard]] const std::optional<FeedPosition>& get_stated_position() const { return stated_position_; }
  // It has dropped updates of a reused session start, and no later message has shown the publisher that loss.
  [[nodiscard]] bool is_withholding() const { return is_withholding_; }

 private:
  struct Progress {
    std::uint64_t end_sequence = 1;
    std::uint64_t end_index = 0;
    std::uint64_t first_contiguous_index = 0;
    std::optional<std::uint64_t> snapshot_sequence;
    bool has_had_gapless_table = false;  // Since that snapshot.
  };

  [[nodiscard]] bool has_kind(FaultKind kind) const { return context_.truth.feed.get_fault_kinds().contains(kind); }
  [[nodiscard]] FeedBatch make_batch(const FeedItem& item, std::int64_t now_ns);
  [[nodiscard]] bool arbitrate_datagram(const FeedBatch& batch, std::int64_t now_ns, bool is_repair = false);
  void drain_arbiter(std::int64_t scanned_ns);
  [[nodiscard]] bool continues_other_run(const FeedItem& item) const;
  [[nodiscard]] bool withhold_item(const FeedItem& item);
  void record_lowest_item(const FeedItem& item);
  void record_progress(const FeedItem& item);
  void publish_item(const FeedItem& item, const FeedBatch& batch);
  void publish_messages(const FeedItem& item, const FeedBatch& batch);
  void lose_item(const FeedItem& item, FeedBatch batch);
  void forget_earlier_updates();
  void state_announced_loss(const FeedItem& item);
  void state_loss();
  void follow_stated_loss();
  void forget_discarded_snapshot(std::uint32_t run_index);
  void poll_snapshot_channel(const FeedItem& item, bool is_published, std::int64_t now_ns);
  void load_snapshot(const FeedItem& item, std::uint64_t next_sequence);
  void forget_feed() {
    progress_.clear();
    forgotten_until_ns_ = context_.host.read_time_ns();
  }

  Context context_;
  PlantedBug planted_bug_;
  bool uses_batches_;
  std::int64_t private_session_;
  std::optional<std::uint64_t> first_private_sequence_;  // The feed sequence that it numbers 1.
  std::uint64_t reset_count_;
  std::uint64_t ignored_count_ = 0;
  std::uint64_t last_session_id_ = 0;     // The publisher's, when ignored_count_ was read.
  bool has_loss_before_session_ = false;  // It is a feed gap at the start of the next one.
  std::int64_t forgotten_until_ns_ = 0;   // A local arrival time.
  std::int64_t wall_error_ns_ = 0;
  std::int64_t hold_end_ns_ = 0;
  std::map<std::uint32_t, FeedItem> lowest_items_;          // By run, since the last reset.
  std::map<std::uint32_t, std::uint64_t> arbitrated_ends_;  // The highest end sequence, likewise.
  std::int64_t reset_ns_ = 0;
  std::int64_t last_poll_ns_ = 0;
  bool is_withholding_ = false;
  bool has_announced_loss_ = false;
  std::pair<std::uint64_t, StatedLoss> followed_loss_;  // With its session.
  std::optional<FeedPosition> stated_position_;
  std::optional<LineArbiter> arbiter_;
  std::unique_ptr<FeedRepairClient> repair_client_;
  std::vector<Update> updates_;
  FeedEncoder feed_encoder_{{"feed"}, kMaxBytesPerSend};  // A batch is one datagram.
  FeedDecoder feed_decoder_{{"feed"}};
  std::map<std::uint32_t, Progress> progress_;  // By run index.
  std::optional<std::uint32_t> last_run_index_;
  std::int64_t next_snapshot_ns_ = 0;
};

// The symbols of a handler's snapshot that is exact before next_sequence.
[[nodiscard]] std::vector<std::uint32_t> get_snapshot_symbols(const FeedModel& feed, std::uint64_t next_sequence);

}  // namespace furlong::simulation
