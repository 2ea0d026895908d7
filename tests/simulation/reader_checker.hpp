#pragma once

#include <optional>
#include <set>

#include "furlong/subscriber.hpp"
#include "simulation/host.hpp"
#include "simulation/truth.hpp"
#include "support/event_order_checker.hpp"

namespace furlong::simulation {

// A real Subscriber and the checks of P1, P2, P4, P6, P7 and P9 on what it reports. A wrong answer is a
// std::runtime_error.
class ReaderChecker {
 public:
  ReaderChecker(Truth& truth, const Host& host, Random& random);

  void step(std::int64_t true_ns);
  // Requires the fields that the last run's updates from begin_index on state.
  void check_completeness(std::uint64_t begin_index, const char* violation,
                          std::span<const std::uint32_t> restated_symbol_indexes = {});

  [[nodiscard]] Status get_status() const { return order_.get_status(); }
  // As of its last query, which can be later than its last poll.
  [[nodiscard]] bool is_live() const { return is_live_; }
  // Its position is in a run that the feed's own does not supersede.
  [[nodiscard]] bool follows_wrong_run() const;
  [[nodiscard]] Epoch get_epoch() const { return epoch_; }
  // Except for those that the feed's own content causes.
  [[nodiscard]] std::uint64_t get_gap_count() const { return gap_count_; }
  // Those of them that Truth::has_differing_copy explains.
  [[nodiscard]] std::uint64_t get_differing_copy_gap_count() const { return differing_copy_gap_count_; }
  [[nodiscard]] std::string describe_staleness() const;
  [[nodiscard]] std::optional<Quote> find_fresh_quote(std::uint32_t symbol_index) {
    const auto instrument = subscriber_.find_instrument(get_symbol(symbol_index));
    return instrument ? subscriber_.get_fresh_quote(*instrument) : std::nullopt;
  }

  std::int64_t paused_until_ns = 0;
  std::int64_t slow_until_ns = 0;

 private:
  template <bool kIsConflating>
  struct Handler;

  void on_update(const Update& update, const Delivery& delivery);
  void on_change(const InstrumentState& state, const Change& change);
  void on_gap(const Gap& gap);
  void on_snapshot(const Snapshot& snapshot);
  void on_status(Status status);

  [[nodiscard]] SubscriberOptions draw_options();
  [[nodiscard]] std::size_t poll_subscriber();
  void change_subscription();
  void finish_addition(InstrumentHandle instrument);
  [[nodiscard]] std::uint32_t get_symbol_index(InstrumentHandle instrument) const;
  [[nodiscard]] TrueState get_true_state(std::uint32_t symbol_index, const Cursor& cursor) const {
    return truth_.feed.get_run(cursor.run_index).get_state(symbol_index, cursor.index);
  }
  // Its existing_fields are the valid ones.
  [[nodiscard]] TrueState get_reported_state(std::uint32_t symbol_index) const;
  [[nodiscard]] const FeedEntry& get_next_entry(const Cursor& cursor) const;

  [[nodiscard]] bool is_at_symbol_change() const;

  void set_feed_position(const FeedPosition& position);
  void add_candidates(const FeedPosition& position);
  // Calls check(cursor) for each candidate, and drops those for which it throws, except for the last one.
  template <typename Check>
  void check_candidates(const Check& check);
  void continue_epoch(const Epoch& epoch);
  void skip_unsubscribed(std::uint64_t sequence);
  void advance_sequence();
  void note_bindings();
  void follow_generation(const FeedPosition& position);

  void check_numbering();
  void check_content(const Update& update, const Delivery& delivery, const Cursor& cursor);
  void check_delivered_state(std::uint32_t symbol_index, const Update& update, const Delivery& delivery,
                             const Cursor& next);
  // The position of the state that queries have in on_update, whose update precedes `next`.
  [[nodiscard]] Cursor find_visible_cursor(const Delivery& delivery, const Cursor& next) const;
  [[nodiscard]] bool is_fresh(std::uint32_t symbol_index) const;
  [[nodiscard]] bool lacks_rest_of_event(const Cursor& cursor) const;
  void check_whole_event(const Cursor& cursor) const;
  void check_trade_order(const Cursor& cursor);
  void check_values(std::uint32_t symbol_index, const Cursor& cursor, const TrueState& reported);
  void check_state(std::uint32_t symbol_index, const Cursor& cursor) {
    check_values(symbol_index, cursor, get_reported_state(symbol_index));
  }
  void check_all_states();
  void check_sampled_symbol();
  void check_changes(const Snapshot& snapshot, const Cursor& previous) const;
  void check_feed_position(const Snapshot& snapshot, bool follows_gap) const;
  void report_feed_gap() const;
  void check_freshness();
  void check_agreement();
  void check_monotonicity(const Cursor& cursor) const;
  void check_fresh_query();

  Truth& truth_;
  const Host& host_;
  Random& random_;
  std::vector<bool> is_subscribed_;  // By symbol index.
  bool has_new_segment_ = false;     // Since the last snapshot.
  std::vector<bool> is_bound_;       // By symbol index: the subscriber is known to have the symbol's id.
  bool changes_subscription_ = false;
  std::set<std::uint32_t> added_symbols_;  // Subscribed, but not yet in a snapshot.
  int addition_step_count_ = 0;
  std::set<std::uint32_t> changed_symbols_;  // Awaiting on_change.
  bool has_loss_event_ = false;              // A feed gap was reported since the last kEpochChange.
  bool has_loss_flag_ = false;               // Of the last snapshot.
  Subscriber subscriber_;

  std::int64_t true_ns_ = 0;
  Epoch epoch_;
  std::uint64_t next_sequence_ = 0;
  std::uint64_t session_id_ = 0;
  std::vector<Cursor> candidates_;                // Those that explain every event since the last snapshot or feed gap.
  std::optional<FeedPosition> gap_end_position_;  // Set while its last sequence is a feed gap.
  bool is_live_ = false;
  std::set<std::uint64_t> followed_generations_;  // Each other one lets it go back once.
  std::set<std::uint64_t> unread_generations_;    // Those that its host has had since its last snapshot.
  std::optional<Cursor> newest_fresh_cursor_;
  std::map<std::uint32_t, std::uint64_t> next_trade_indexes_;  // By run index: after the last delivered trade.
  std::uint32_t sampled_symbol_index_ = 0;
  std::uint64_t gap_count_ = 0;
  std::uint64_t differing_copy_gap_count_ = 0;
  test_support::EventOrderChecker order_{[](const char* violation) { throw std::runtime_error(violation); },
                                         [this](const Epoch& earlier, const Epoch& later) {
                                           return truth_.find_publishing_epoch(earlier, 0) ==
                                                  truth_.find_publishing_epoch(later, 0);
                                         }};
  std::optional<std::int64_t> stale_since_ns_;
};

}  // namespace furlong::simulation
