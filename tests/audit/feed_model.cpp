#include "feed_model.hpp"

#include <algorithm>
#include <cmath>
#include <random>

namespace audit {
namespace {

using furlong::UpdateKind;

constexpr std::array kOpeningKinds{UpdateKind::kDefinition, UpdateKind::kStatus, UpdateKind::kQuote,
                                   UpdateKind::kTrade};
constexpr std::array kRefreshKinds{UpdateKind::kDefinition, UpdateKind::kStatus, UpdateKind::kQuote,
                                   UpdateKind::kTradeSummary};
constexpr std::uint16_t kOpeningTradeSize = 100;

std::size_t get_kind_index(UpdateKind kind) { return static_cast<std::size_t>(kind) - 1; }

std::size_t count_below(const std::vector<std::uint32_t>& offsets, std::uint64_t limit) {
  return std::lower_bound(offsets.begin(), offsets.end(), limit) - offsets.begin();
}

}  // namespace

std::string make_symbol(std::uint32_t symbol_index) {
  // Every fifth symbol has the maximum length.
  std::string symbol = "A" + std::to_string(symbol_index);
  if (symbol_index % 5 == 0) symbol.resize(furlong::Symbol::kMaxLength, '.');
  return symbol;
}

FeedModel::FeedModel(const Workload& workload)
    : workload_(workload),
      first_cycle_sequence_(4ULL * workload.instrument_count + 1),
      base_count_(static_cast<std::uint64_t>(workload.rate * 0.9)),
      count_per_second_(base_count_ + static_cast<std::uint64_t>(workload.burst_rate * 0.1)),
      cycle_(std::max<std::uint64_t>(count_per_second_, 8ULL * workload.instrument_count)),
      histories_(workload.instrument_count) {
  const std::uint32_t count = workload.instrument_count;
  const std::size_t refresh_interval = cycle_.size() / count;
  for (std::uint32_t index = 0; index < count; ++index) symbols_.push_back(*furlong::Symbol::parse(make_symbol(index)));
  std::mt19937_64 random(workload.seed);
  std::uniform_real_distribution<double> log_rank(0, std::log(count * 0.9));  // Zipf; a tenth is dormant.
  for (std::uint32_t offset = 0; offset < cycle_.size(); ++offset) {
    if (offset % refresh_interval < 4 && offset / refresh_interval < count) {
      cycle_[offset] = {static_cast<std::uint32_t>(offset / refresh_interval), kRefreshKinds[offset % refresh_interval],
                        true, 0};
      continue;
    }
    const auto symbol_index = static_cast<std::uint32_t>(std::exp(log_rank(random))) - 1;
    const std::uint64_t draw = random() % 1000;
    const UpdateKind kind = draw < 2 ? UpdateKind::kStatus : draw < 100 ? UpdateKind::kTrade : UpdateKind::kQuote;
    cycle_[offset] = {symbol_index, kind, false, static_cast<std::uint16_t>(1 + random() % 5000)};
    History& history = histories_[symbol_index];
    history.offsets_by_kind[get_kind_index(kind)].push_back(offset);
    if (kind == UpdateKind::kTrade) {
      history.volume_prefix.push_back(history.volume_prefix.back() + cycle_[offset].trade_size);
    }
  }
}

std::int64_t FeedModel::get_scheduled_time_ns(std::uint64_t sequence) const noexcept {
  const std::uint64_t index = sequence % count_per_second_;
  const double fraction =
      index < base_count_ ? index / workload_.rate : 0.9 + (index - base_count_) / workload_.burst_rate;
  return sequence / count_per_second_ * 1'000'000'000 + static_cast<std::int64_t>(fraction * 1e9);
}

FeedModel::Slot FeedModel::find_slot(std::uint64_t sequence) const noexcept {
  if (sequence >= first_cycle_sequence_) return cycle_[(sequence - first_cycle_sequence_) % cycle_.size()];
  return {static_cast<std::uint32_t>((sequence - 1) / 4), kOpeningKinds[(sequence - 1) % 4], false, kOpeningTradeSize};
}

std::uint64_t FeedModel::find_last_sequence(std::uint32_t symbol_index, UpdateKind kind,
                                            std::uint64_t next_sequence) const noexcept {
  if (next_sequence > first_cycle_sequence_ && kind != UpdateKind::kDefinition) {
    const auto& offsets = histories_[symbol_index].offsets_by_kind[get_kind_index(kind)];
    const std::uint64_t offset = (next_sequence - first_cycle_sequence_) % cycle_.size();
    const std::uint64_t cycle_start = next_sequence - offset;
    if (const std::size_t count = count_below(offsets, offset); count > 0) return cycle_start + offsets[count - 1];
    if (cycle_start > first_cycle_sequence_ && !offsets.empty()) return cycle_start - cycle_.size() + offsets.back();
  }
  const std::uint64_t opening_sequence =
      4ULL * symbol_index + 1 + (std::find(kOpeningKinds.begin(), kOpeningKinds.end(), kind) - kOpeningKinds.begin());
  return opening_sequence < next_sequence ? opening_sequence : 0;
}

std::uint64_t FeedModel::get_volume(std::uint32_t symbol_index, std::uint64_t next_sequence) const noexcept {
  if (next_sequence <= first_cycle_sequence_) return next_sequence > 4ULL * symbol_index + 4 ? kOpeningTradeSize : 0;
  const History& history = histories_[symbol_index];
  const std::uint64_t distance = next_sequence - first_cycle_sequence_;
  const auto& offsets = history.offsets_by_kind[get_kind_index(UpdateKind::kTrade)];
  return kOpeningTradeSize + distance / cycle_.size() * history.volume_prefix.back() +
         history.volume_prefix[count_below(offsets, distance % cycle_.size())];
}

furlong::Update FeedModel::make_event(std::uint64_t session_id, std::uint64_t sequence) const noexcept {
  const Slot slot = find_slot(sequence);
  const auto id = static_cast<std::uint32_t>((slot.symbol_index + session_id * 7919) % workload_.instrument_count);
  const std::int64_t time_ns = get_scheduled_time_ns(sequence);
  // Prices use all 64 bits, so that they include negative values and crossed books.
  const std::uint64_t first = mix_hash(mix_hash(workload_.seed + 1, session_id), sequence);
  const std::uint64_t second = mix_hash(first, 1);
  const auto price = static_cast<furlong::Price>(first & ~1ULL);
  switch (slot.kind) {
    case UpdateKind::kQuote:
      return furlong::make_quote(id, time_ns,
                                 {price, second % 64 == 0 ? furlong::kNoPrice : static_cast<furlong::Price>(second),
                                  static_cast<std::uint32_t>(first >> 20), static_cast<std::uint32_t>(second >> 20)});
    case UpdateKind::kTrade:
      return furlong::make_trade(id, time_ns, {price, slot.trade_size});
    case UpdateKind::kStatus:
      return furlong::make_status(id, time_ns, static_cast<furlong::TradingStatus>(1 + second % 5));
    default:
      return furlong::make_definition(id, time_ns, symbols_[slot.symbol_index]);
  }
}

furlong::Update FeedModel::make_update(std::uint64_t session_id, std::uint64_t sequence) const noexcept {
  const Slot slot = find_slot(sequence);
  if (!slot.is_refresh) return make_event(session_id, sequence);
  const bool is_summary = slot.kind == UpdateKind::kTradeSummary;
  furlong::Update update = make_event(
      session_id, find_last_sequence(slot.symbol_index, is_summary ? UpdateKind::kTrade : slot.kind, sequence));
  if (is_summary) {
    return furlong::make_trade_summary(update.instrument_id, update.source_time_ns,
                                       {update.trade, get_volume(slot.symbol_index, sequence)});
  }
  update.flags |= furlong::kRefreshFlag;
  return update;
}

furlong::InstrumentState FeedModel::get_state(std::uint64_t session_id, std::uint32_t symbol_index,
                                              std::uint64_t next_sequence) const noexcept {
  furlong::InstrumentState state;
  if (find_last_sequence(symbol_index, UpdateKind::kDefinition, next_sequence) == 0) return state;
  state.is_defined = 1;
  state.symbol = symbols_[symbol_index];
  state.valid_fields = furlong::kDefinitionValid | furlong::kStatusValid | furlong::kVolumeValid;
  state.volume = get_volume(symbol_index, next_sequence);
  if (const auto sequence = find_last_sequence(symbol_index, UpdateKind::kStatus, next_sequence)) {
    state.status = make_event(session_id, sequence).status;
  }
  if (const auto sequence = find_last_sequence(symbol_index, UpdateKind::kQuote, next_sequence)) {
    const furlong::Update update = make_event(session_id, sequence);
    state.quote = update.quote;
    state.quote_time_ns = update.source_time_ns;
    state.valid_fields |= furlong::kQuoteValid;
  }
  if (const auto sequence = find_last_sequence(symbol_index, UpdateKind::kTrade, next_sequence)) {
    const furlong::Update update = make_event(session_id, sequence);
    state.last_trade = update.trade;
    state.trade_time_ns = update.source_time_ns;
    state.valid_fields |= furlong::kTradeValid;
  }
  return state;
}

}  // namespace audit
