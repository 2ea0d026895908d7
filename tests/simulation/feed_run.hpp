#pragma once

#include <array>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "furlong/book.hpp"
#include "furlong/clock.hpp"
#include "furlong/instrument_state.hpp"
#include "simulation/fault_kind.hpp"
#include "simulation/random.hpp"

namespace furlong::simulation {

inline constexpr std::uint32_t kUserKindCount = 2;
inline constexpr std::uint8_t kBuiltInFields =
    kDefinitionValid | kStatusValid | kQuoteValid | kTradeValid | kVolumeValid;
inline constexpr std::uint8_t kAllFields = 255;
inline constexpr std::uint32_t kBookDepth = 3;
inline constexpr std::uint8_t kBookField = 128;  // The model's validity bit.
// The model has a validity bit for each user kind.
[[nodiscard]] constexpr std::uint8_t get_user_field(std::uint32_t kind_index) { return 32U << kind_index; }
// The validity bits that an update of `kind` restores.
[[nodiscard]] std::uint8_t get_restated_fields(UpdateKind kind);
[[nodiscard]] inline std::string get_symbol(std::uint32_t symbol_index) { return "S" + std::to_string(symbol_index); }

// A symbol's state as the upstream feed means it. It shares no code with the product's apply_update.
struct TrueState {
  std::uint8_t existing_fields = 0;  // The validity bits of the fields that have a value.
  // Those that a publisher with the whole feed may hold invalid, because of a malformed or an early update.
  std::uint8_t optional_fields = 0;
  TradingStatus status = TradingStatus::kUnspecified;
  Quote quote{};
  Trade last_trade{kNoPrice, 0};
  std::int64_t trade_time_ns = 0;
  std::uint64_t volume = 0;
  std::array<std::int64_t, kUserKindCount> user_values{};
  std::shared_ptr<const Book> book;  // Set with kBookField. Its source time is 0.

  void apply_book_update(const Update& update);
  [[nodiscard]] bool is_defined() const { return (existing_fields & kDefinitionValid) != 0; }
  // The validity bits of the fields that exist here, and are absent or have another value in `other`.
  [[nodiscard]] std::uint8_t find_different_fields(const TrueState& other) const;
};

struct FeedEntry {
  static constexpr std::uint32_t kNoSymbol = 0xFFFF'FFFF;  // An instrument that does not fit max_instruments.

  Update update;
  std::uint32_t symbol_index = kNoSymbol;
  bool is_applicable = true;    // False if it is malformed or precedes its definition.
  std::uint64_t sequence = 0;   // Of its message.
  bool is_placeholder = false;  // Its message has no update, and `update` is what the stream has for it.
};

// What a sender sends at once: the messages [first_sequence, end_sequence), which have the updates [begin_index,
// end_index) of its run. Without messages it is a heartbeat.
struct FeedItem {
  std::uint32_t run_index = 0;
  std::int64_t session_start_ns = 0;
  std::uint64_t first_sequence = 1;
  std::uint64_t end_sequence = 1;
  std::uint64_t begin_index = 0;
  std::uint64_t end_index = 0;
  std::int64_t feed_time_ns = 0;
  bool is_true = true;                // False if its session start or sequence is not the run's.
  bool has_altered_quote = false;     // Its last update is a quote, whose bid size is kSizeAlteration too high.
  bool has_differing_copies = false;  // Some publisher gets it with has_altered_quote.
  std::int64_t send_ns = 0;
  std::int64_t arrival_ns = 0;

  [[nodiscard]] bool is_heartbeat() const { return first_sequence == end_sequence; }
};
inline constexpr std::uint32_t kSizeAlteration = 1000;

// One execution of a feed's sender. It generates its updates, numbers its messages from 1, and remembers all of them.
class FeedRun {
 public:
  FeedRun(Random& random, std::uint32_t max_instruments, FaultKinds kinds, std::uint32_t run_index,
          std::int64_t session_start_ns);

  void generate_event();
  void generate_refresh();
  void generate_empty_messages(std::uint64_t count);
  // Changes some instruments without any update, and then starts a message with a kFeedGap update.
  void generate_gap_update();
  void skip_sequences(std::uint64_t count) { next_sequence_ += count; }
  // A quote that is its symbol's last update until resume_symbol. False if the symbol is not defined.
  [[nodiscard]] bool generate_lasting_quote(std::uint32_t symbol_index);
  void resume_symbol() { suspended_symbol_index_.reset(); }
  // Its feed times follow those of `previous`. While the source's clock stands still, they are later by more than
  // kFeedTimeJitterNs.
  void follow_run(const FeedRun& previous, std::int64_t clock_ns) {
    const std::int64_t time_ns = previous.next_item_.feed_time_ns;
    next_item_.feed_time_ns = time_ns + (time_ns > clock_ns ? 6 * kMillisecondNs : 1);
  }
  // From now on, no update makes a field invalid.
  void stop_defining() { is_defining_ = false; }

  // The messages generated since the last call. clock_ns is the source's clock.
  [[nodiscard]] FeedItem take_item(std::int64_t clock_ns, std::int64_t now_ns);
  // Those messages are never sent.
  void discard_messages();

  [[nodiscard]] std::int64_t get_session_start_ns() const { return next_item_.session_start_ns; }
  [[nodiscard]] std::uint64_t get_next_sequence() const { return next_sequence_; }
  [[nodiscard]] std::uint32_t get_symbol_count() const { return static_cast<std::uint32_t>(history_.size()); }
  // After the last kFeedGap update, or 0.
  [[nodiscard]] std::uint64_t get_gap_end_index() const { return gap_end_index_; }
  [[nodiscard]] std::uint64_t get_size() const { return entries_.size(); }
  [[nodiscard]] const FeedEntry& get_entry(std::uint64_t index) const { return entries_[index]; }
  // Whether the update after the one at `index` belongs to the same event.
  [[nodiscard]] bool continues_event(std::uint64_t index) const {
    const FeedEntry& entry = entries_[index];
    if (index + 1 < get_size() && entries_[index + 1].sequence == entry.sequence) return true;
    return entry.update.kind != UpdateKind::kFeedGap &&
           (entry.update.flags == 0 || entry.update.flags == (kRefreshFlag | kRefreshInEventFlag));
  }
  [[nodiscard]] const std::vector<FeedItem>& get_sent_items() const { return sent_items_; }  // Without heartbeats.
  // The number of updates that `position` includes. Empty if the run never reached it.
  [[nodiscard]] std::optional<std::uint64_t> find_index(const FeedPosition& position) const;
  // The state before the update at `index`.
  [[nodiscard]] TrueState get_state(std::uint32_t symbol_index, std::uint64_t index) const;
  // Appends the updates that state all of it.
  void restate_symbol(std::uint32_t symbol_index, std::uint64_t index, std::vector<Update>& updates) const;
  // By symbol index: the validity bits that the updates [begin_index, end_index) justify alone, after a snapshot
  // of restated_symbol_indexes at begin_index.
  [[nodiscard]] std::vector<std::uint8_t> get_stated_fields(
      std::uint64_t begin_index, std::uint64_t end_index, std::span<const std::uint32_t> restated_symbol_indexes) const;

 private:
  struct Version {
    std::uint64_t update_index;
    std::uint32_t instrument_id;
    TrueState state;
  };

  [[nodiscard]] const Version* find_version(std::uint32_t symbol_index, std::uint64_t index) const;
  [[nodiscard]] TrueState get_last_state(std::uint32_t symbol_index) const {
    return history_[symbol_index].empty() ? TrueState{} : history_[symbol_index].back().state;
  }
  [[nodiscard]] bool draw_mistake(FaultKind kind, std::int64_t mean_interval) {
    return is_defining_ && kinds_.contains(kind) && random_.draw(1, mean_interval) == 1;
  }
  // Positive, and unique among all runs. It is the next update's source time and price.
  [[nodiscard]] std::int64_t get_serial() const {
    return std::int64_t{next_item_.run_index} * 10'000'000 + std::ssize(entries_) + 1;
  }
  [[nodiscard]] Update draw_quote(std::uint32_t instrument_id, TrueState& state);
  [[nodiscard]] Update draw_book_update(std::uint32_t instrument_id, TrueState& state);
  // Applies a random quote, trade or status to `state`.
  [[nodiscard]] Update draw_market_update(std::uint32_t instrument_id, TrueState& state);
  [[nodiscard]] std::uint64_t draw_sequence();
  void draw_event_flag(FeedEntry& entry);
  void append_entry(FeedEntry entry, const TrueState& state);
  void define_symbol(std::uint32_t symbol_index, TrueState state);
  void move_symbol(std::uint32_t symbol_index);
  void generate_bad_update(std::uint32_t symbol_index);

  Random& random_;
  FaultKinds kinds_;
  FeedItem next_item_;
  std::uint64_t next_sequence_ = 1;
  std::vector<FeedItem> sent_items_;
  std::vector<std::uint32_t> ids_;                    // By symbol index; the unused ids follow.
  std::set<std::uint32_t> displaced_symbol_indexes_;  // Their return is a move.
  std::vector<FeedEntry> entries_;
  std::vector<std::vector<Version>> history_;  // By symbol index.
  std::uint64_t gap_end_index_ = 0;
  std::uint32_t refresh_index_ = 0;
  std::optional<std::uint32_t> suspended_symbol_index_;
  bool is_defining_ = true;
};

}  // namespace furlong::simulation
