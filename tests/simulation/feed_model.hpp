#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "furlong/instrument_state.hpp"
#include "simulation/fault_kind.hpp"
#include "simulation/random.hpp"

namespace furlong::simulation {

inline constexpr std::uint32_t kUserKindCount = 2;
inline constexpr std::uint8_t kBuiltInFields =
    kDefinitionValid | kStatusValid | kQuoteValid | kTradeValid | kVolumeValid;
inline constexpr std::uint8_t kAllFields = 127;
// The model has a validity bit for each user kind.
[[nodiscard]] constexpr std::uint8_t get_user_field(std::uint32_t kind_index) { return 32U << kind_index; }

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

  [[nodiscard]] bool is_defined() const { return (existing_fields & kDefinitionValid) != 0; }
  // The validity bits of the fields that exist here, and are absent or have another value in `other`.
  [[nodiscard]] std::uint8_t find_different_fields(const TrueState& other) const;
};

struct FeedEntry {
  static constexpr std::uint32_t kNoSymbol = 0xFFFF'FFFF;  // An instrument that does not fit max_instruments.

  Update update;  // As sent.
  std::uint32_t symbol_index = kNoSymbol;
  bool is_applicable = true;  // False if it is malformed or precedes its definition.
};

// One execution of the feed's sender, which numbers its updates from 1. Several can have the same session id.
struct FeedRun {
  std::uint64_t session_id = 0;
  std::uint64_t begin_index = 0;
  std::map<std::uint64_t, std::uint64_t> span_indexes;     // By sequence 1 and by each sequence that follows a jump.
  std::map<std::uint64_t, std::uint64_t> outlier_indexes;  // By the wrong sequence of a heartbeat.
};

// Generates the upstream feed and remembers all of it. Updates have one index that continues across runs.
class FeedModel {
 public:
  FeedModel(Random& random, std::uint32_t max_instruments, FaultKinds kinds);

  // Starts a run: ids are shuffled, and every symbol is undefined again. The default id is above all earlier ones.
  void start_session(std::optional<std::uint64_t> session_id = std::nullopt);
  void generate_event();
  void generate_refresh();
  void skip_sequences(std::uint64_t sequence_count);
  // The position of a heartbeat whose sequence is `error` too high.
  [[nodiscard]] FeedPosition generate_outlier(std::uint64_t error);
  // From now on, no update makes a field invalid.
  void stop_defining() { is_defining_ = false; }

  [[nodiscard]] static std::string get_symbol(std::uint32_t symbol_index) { return "S" + std::to_string(symbol_index); }
  [[nodiscard]] std::uint32_t get_symbol_count() const { return static_cast<std::uint32_t>(history_.size()); }
  [[nodiscard]] std::uint64_t get_size() const { return entries_.size(); }
  [[nodiscard]] const FeedEntry& get_entry(std::uint64_t index) const { return entries_[index]; }
  [[nodiscard]] const std::vector<FeedRun>& get_runs() const { return runs_; }
  [[nodiscard]] std::uint32_t get_run_index() const { return static_cast<std::uint32_t>(runs_.size() - 1); }
  [[nodiscard]] std::uint64_t get_end_index(std::uint32_t run_index) const {
    return run_index == get_run_index() ? get_size() : runs_[run_index + 1].begin_index;
  }
  [[nodiscard]] FaultKinds get_fault_kinds() const { return kinds_; }
  [[nodiscard]] FeedPosition get_position() const;
  // Whether a feed gap can hide that an id has another symbol.
  [[nodiscard]] bool can_reassign_ids() const {
    return kinds_.contains_any(
        {FaultKind::kSymbolMoves, FaultKind::kRestartSameId, FaultKind::kBadUpdates, FaultKind::kDifferentIds});
  }

  // `update` as the feed handler on a publisher's host passes it on.
  [[nodiscard]] Update normalize_update(Update update, std::uint32_t host_index) const;
  // The index of the update with `sequence`. Empty if the run never reached it.
  [[nodiscard]] std::optional<std::uint64_t> find_index(std::uint32_t run_index, std::uint64_t sequence) const;
  // The state before the update at `index`.
  [[nodiscard]] TrueState get_state(std::uint32_t symbol_index, std::uint32_t run_index, std::uint64_t index) const;
  // By symbol index: the validity bits that the updates [begin_index, end_index) of the last run justify alone.
  [[nodiscard]] std::vector<std::uint8_t> get_stated_fields(std::uint64_t begin_index, std::uint64_t end_index) const;

 private:
  struct Version {
    std::uint64_t update_index;
    TrueState state;
  };

  [[nodiscard]] TrueState get_last_state(std::uint32_t symbol_index) const {
    return get_state(symbol_index, get_run_index(), get_size());
  }
  [[nodiscard]] bool draw_mistake(FaultKind kind, std::int64_t mean_interval) {
    return is_defining_ && kinds_.contains(kind) && random_.draw(1, mean_interval) == 1;
  }
  [[nodiscard]] Update make_symbol_definition(std::uint32_t symbol_index) const;
  // Applies a random quote, trade or status to `state`.
  [[nodiscard]] Update draw_market_update(std::uint32_t instrument_id, TrueState& state);
  void append_entry(const FeedEntry& entry, const TrueState& state);
  void define_symbol(std::uint32_t symbol_index, TrueState state);
  void move_symbol(std::uint32_t symbol_index);
  void generate_bad_update(std::uint32_t symbol_index);

  Random& random_;
  FaultKinds kinds_;
  std::uint64_t highest_session_id_ = 1'000'000;
  std::vector<FeedRun> runs_;
  std::size_t displacement_run_count_ = 0;  // runs_.size() when a symbol last lost its id.
  std::vector<std::uint32_t> ids_;          // By symbol index; the unused ids follow.
  std::vector<FeedEntry> entries_;
  std::vector<std::vector<Version>> history_;  // By symbol index.
  std::uint32_t refresh_index_ = 0;
  bool is_defining_ = true;
};

// The validity bits that an update of `kind` restores.
[[nodiscard]] std::uint8_t get_restated_fields(UpdateKind kind);

}  // namespace furlong::simulation
