#include "simulation/feed_model.hpp"

#include <numeric>
#include <stdexcept>

namespace furlong::simulation {

void FeedModel::start_session() {
  session_begins_[++session_id_] = get_size();
  ids_.resize(get_symbol_count());
  std::iota(ids_.begin(), ids_.end(), 0);
  for (std::size_t index = 1; index < ids_.size(); ++index) std::swap(ids_[index], ids_[random_.draw_index(index + 1)]);
}

void FeedModel::append(std::uint32_t symbol_index, const Update& update, const TrueState& state) {
  history_[symbol_index].push_back({get_size(), state});
  updates_.push_back(update);
  symbols_.push_back(symbol_index);
}

Update FeedModel::define(std::uint32_t symbol_index) const {
  return make_definition(ids_[symbol_index], static_cast<std::int64_t>(get_size()),
                         Symbol::parse(get_symbol(symbol_index)).value_or(Symbol{}));
}

void FeedModel::generate_event() {
  // The minimum of two draws skews the traffic, so that some symbols are defined late.
  const std::uint32_t first_draw = random_.draw_index(get_symbol_count());
  const std::uint32_t symbol_index = std::min(first_draw, random_.draw_index(get_symbol_count()));
  const std::uint32_t instrument_id = ids_[symbol_index];
  const auto time_ns = static_cast<std::int64_t>(get_size());
  TrueState state = get_state(symbol_index, get_position());
  const std::int64_t choice = random_.draw(0, 99);
  if (!state.is_defined) {
    if (!is_defining_) return;
    state.is_defined = true;
    append(symbol_index, define(symbol_index), state);
  } else if (choice < 60) {
    state.has_quote = true;
    state.quote = {time_ns - 1000, choice == 0 ? kNoPrice : time_ns, random_.draw_index(100), random_.draw_index(100)};
    append(symbol_index, make_quote(instrument_id, time_ns, state.quote), state);
  } else if (choice < 95) {
    state.last_trade = {time_ns, 1 + std::uint64_t{random_.draw_index(1000)}};
    state.trade_time_ns = time_ns;
    state.volume += state.last_trade.size;
    append(symbol_index, make_trade(instrument_id, time_ns, state.last_trade), state);
  } else {
    state.status = random_.choose({TradingStatus::kTrading, TradingStatus::kHalted, TradingStatus::kAuction});
    append(symbol_index, make_status(instrument_id, time_ns, state.status), state);
  }
}

void FeedModel::generate_refresh() {
  const std::uint32_t symbol_index = refresh_index_++ % get_symbol_count();
  const std::uint32_t instrument_id = ids_[symbol_index];
  const TrueState state = get_state(symbol_index, get_position());
  if (!state.is_defined) return;
  append(symbol_index, define(symbol_index), state);
  append(symbol_index, make_status(instrument_id, 0, state.status), state);
  if (state.has_quote) append(symbol_index, make_quote(instrument_id, 0, state.quote), state);
  append(symbol_index, make_trade_summary(instrument_id, state.trade_time_ns, {state.last_trade, state.volume}), state);
}

std::uint64_t FeedModel::get_index(const FeedPosition& position) const {
  const std::uint64_t index = session_begins_.at(position.session_id) + position.next_sequence - 1;
  const auto next_session = session_begins_.upper_bound(position.session_id);
  if (position.next_sequence == 0 ||
      index > (next_session == session_begins_.end() ? get_size() : next_session->second)) {
    throw std::out_of_range("P1: a feed position past the end of its session");
  }
  return index;
}

TrueState FeedModel::get_state(std::uint32_t symbol_index, const FeedPosition& position) const {
  const std::vector<Version>& versions = history_[symbol_index];
  const auto next = std::ranges::lower_bound(versions, get_index(position), {}, &Version::update_index);
  if (next == versions.begin() || (next - 1)->update_index < session_begins_.at(position.session_id)) return {};
  return (next - 1)->state;
}

}  // namespace furlong::simulation
