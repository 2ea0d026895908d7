#pragma once

#include <map>
#include <string>
#include <vector>

#include "furlong/update.hpp"
#include "simulation/random.hpp"

namespace furlong::simulation {

// An instrument as the upstream feed knows it. It shares no code with the product's apply_update.
struct TrueState {
  bool is_defined = false;
  bool has_quote = false;
  Quote quote{};
  Trade last_trade{kNoPrice, 0};
  std::int64_t trade_time_ns = 0;
  std::uint64_t volume = 0;
  TradingStatus status = TradingStatus::kUnspecified;
};

// Generates the upstream feed and remembers all of it. Updates have one index that runs across sessions.
class FeedModel {
 public:
  FeedModel(Random& random, std::uint32_t symbol_count) : random_(random), history_(symbol_count) { start_session(); }

  // Ids are shuffled, and every symbol is undefined again.
  void start_session();
  void generate_event();
  void generate_refresh();
  void stop_defining() { is_defining_ = false; }

  [[nodiscard]] static std::string get_symbol(std::uint32_t symbol_index) { return "S" + std::to_string(symbol_index); }
  [[nodiscard]] std::uint32_t get_symbol_count() const { return static_cast<std::uint32_t>(history_.size()); }
  [[nodiscard]] std::uint64_t get_size() const { return updates_.size(); }
  [[nodiscard]] const std::vector<Update>& get_updates() const { return updates_; }
  [[nodiscard]] std::uint32_t get_symbol_index(std::uint64_t update_index) const { return symbols_[update_index]; }
  [[nodiscard]] FeedPosition get_position() const {
    return {session_id_, get_size() - session_begins_.at(session_id_) + 1};
  }
  // The index of the update at `position`. Throws std::out_of_range for a position that never existed.
  [[nodiscard]] std::uint64_t get_index(const FeedPosition& position) const;
  [[nodiscard]] TrueState get_state(std::uint32_t symbol_index, const FeedPosition& position) const;

 private:
  struct Version {
    std::uint64_t update_index;
    TrueState state;
  };

  void append(std::uint32_t symbol_index, const Update& update, const TrueState& state);
  [[nodiscard]] Update define(std::uint32_t symbol_index) const;

  Random& random_;
  std::uint64_t session_id_ = 0;
  std::map<std::uint64_t, std::uint64_t> session_begins_;
  std::vector<std::uint32_t> ids_;  // By symbol index.
  std::vector<Update> updates_;
  std::vector<std::uint32_t> symbols_;         // By update index.
  std::vector<std::vector<Version>> history_;  // By symbol index.
  std::uint32_t refresh_index_ = 0;
  bool is_defining_ = true;
};

}  // namespace furlong::simulation
