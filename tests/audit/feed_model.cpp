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
constexpr std::uint32_t kBookChangeSize = 5;  // Two removals, two insertions and one new size.

std::size_t get_kind_index(UpdateKind kind) {
  return kind == UpdateKind::kBidLevel ? 3 : static_cast<std::size_t>(kind) - 1;
}

// The rules of docs/depth.md. The model never inserts into a full side.
void apply_book_update(furlong::Book& book, const furlong::Update& update) {
  if (update.kind == UpdateKind::kBookReset) book = {.depth = static_cast<std::uint16_t>(update.book_reset.depth)};
  book.source_time_ns = update.source_time_ns;
  if (update.kind == UpdateKind::kBookReset) return;
  const bool is_bid = update.kind == UpdateKind::kBidLevel;
  auto& levels = is_bid ? book.bids : book.asks;
  std::uint16_t& count = is_bid ? book.bid_count : book.ask_count;
  auto* end = std::remove_if(levels.begin(), levels.begin() + count,
                             [&](const furlong::BookLevel& level) { return level.price == update.level.price; });
  if (update.level.size != 0) *end++ = {update.level.price, update.level.size, update.level.order_count};
  count = static_cast<std::uint16_t>(end - levels.begin());
}

std::size_t count_below(const std::vector<std::uint32_t>& offsets, std::uint64_t limit) {
  return std::lower_bound(offsets.begin(), offsets.end(), limit) - offsets.begin();
}

}  // namespace

std::string make_symbol(char symbol_root, std::uint32_t symbol_index) {
  // Every fifth symbol has the maximum length.
  std::string symbol = symbol_root + std::to_string(symbol_index);
  if (symbol_index % 5 == 0) symbol.resize(furlong::Symbol::kMaxLength, '.');
  return symbol;
}

FeedModel::FeedModel(const Workload& workload)
    : workload_(workload),
      opening_size_(kOpeningKinds.size() + (workload.book_depth != 0 ? 1 + 2 * workload.book_depth : 0)),
      first_cycle_sequence_(opening_size_ * workload.instrument_count + 1),
      base_count_(static_cast<std::uint64_t>(workload.rate * 0.9)),
      count_per_second_(base_count_ + static_cast<std::uint64_t>(workload.burst_rate * 0.1)),
      cycle_(std::max<std::uint64_t>(count_per_second_, 2 * opening_size_ * workload.instrument_count)),
      histories_(workload.instrument_count) {
  const std::uint32_t count = workload.instrument_count;
  const std::size_t refresh_interval = cycle_.size() / count;
  for (std::uint32_t index = 0; index < count; ++index) {
    symbols_.push_back(*furlong::Symbol::parse(make_symbol(workload.symbol_root, index)));
  }
  std::mt19937_64 random(workload.seed);
  std::uniform_real_distribution<double> log_rank(0, std::log(count * 0.9));  // Zipf; a tenth is dormant.
  for (std::uint32_t offset = 0; offset < cycle_.size(); ++offset) {
    if (const std::size_t index = offset % refresh_interval;
        index < opening_size_ && offset / refresh_interval < count) {
      const auto symbol_index = static_cast<std::uint32_t>(offset / refresh_interval);
      cycle_[offset] = index < 4
                           ? Slot{symbol_index, kRefreshKinds[index], true, 0, 0}
                           : Slot{symbol_index, UpdateKind::kBookReset, true, static_cast<std::uint8_t>(index - 4), 0};
      continue;
    }
    const auto symbol_index = static_cast<std::uint32_t>(std::exp(log_rank(random))) - 1;
    const std::uint64_t draw = random() % 1000;
    History& history = histories_[symbol_index];
    if (workload.book_depth != 0 && draw >= 600 && offset % refresh_interval + kBookChangeSize <= refresh_interval &&
        offset + kBookChangeSize <= cycle_.size()) {
      for (std::uint8_t index = 0; index < kBookChangeSize; ++index) {
        cycle_[offset + index] = {symbol_index, UpdateKind::kBidLevel, false, index, 0};
      }
      offset += kBookChangeSize - 1;
      history.offsets_by_kind[get_kind_index(UpdateKind::kBidLevel)].push_back(offset);
      continue;
    }
    const UpdateKind kind = draw < 2 ? UpdateKind::kStatus : draw < 100 ? UpdateKind::kTrade : UpdateKind::kQuote;
    cycle_[offset] = {symbol_index, kind, false, 0, static_cast<std::uint16_t>(1 + random() % 5000)};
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
  const auto symbol_index = static_cast<std::uint32_t>((sequence - 1) / opening_size_);
  const std::uint64_t index = (sequence - 1) % opening_size_;
  if (index < 4) return {symbol_index, kOpeningKinds[index], false, 0, kOpeningTradeSize};
  return {symbol_index, UpdateKind::kBookReset, false, static_cast<std::uint8_t>(index - 4), 0};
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
  const std::uint64_t opening_sequence =  // For a book, that of its reset.
      opening_size_ * symbol_index + 1 +
      (std::find(kOpeningKinds.begin(), kOpeningKinds.end(), kind) - kOpeningKinds.begin());
  return opening_sequence < next_sequence ? opening_sequence : 0;
}

std::uint64_t FeedModel::get_volume(std::uint32_t symbol_index, std::uint64_t next_sequence) const noexcept {
  if (next_sequence <= first_cycle_sequence_)
    return next_sequence > opening_size_ * symbol_index + 4 ? kOpeningTradeSize : 0;
  const History& history = histories_[symbol_index];
  const std::uint64_t distance = next_sequence - first_cycle_sequence_;
  const auto& offsets = history.offsets_by_kind[get_kind_index(UpdateKind::kTrade)];
  return kOpeningTradeSize + distance / cycle_.size() * history.volume_prefix.back() +
         history.volume_prefix[count_below(offsets, distance % cycle_.size())];
}

furlong::Update FeedModel::make_event(std::uint64_t session_id, std::uint64_t sequence) const noexcept {
  const Slot slot = find_slot(sequence);
  const std::uint32_t id = get_instrument_id(session_id, slot.symbol_index);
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

std::uint64_t FeedModel::count_book_changes(std::uint32_t symbol_index, std::uint64_t next_sequence) const noexcept {
  if (next_sequence <= first_cycle_sequence_) return 0;
  const std::uint64_t distance = next_sequence - first_cycle_sequence_;
  const auto& offsets = histories_[symbol_index].offsets_by_kind[get_kind_index(UpdateKind::kBidLevel)];
  return distance / cycle_.size() * offsets.size() + count_below(offsets, distance % cycle_.size());
}

// After change_count changes, a side has the book_depth levels from that number on.
furlong::BookLevel FeedModel::make_level(std::uint64_t session_id, std::uint32_t symbol_index, bool is_bid,
                                         std::uint64_t level_number, std::uint64_t change_count) const noexcept {
  const std::uint64_t first =
      mix_hash(mix_hash(mix_hash(workload_.seed + 2, session_id), symbol_index * 2ULL + is_bid), level_number);
  const bool is_resized = is_bid && level_number + 1 < change_count + workload_.book_depth;
  const std::uint64_t second = mix_hash(first, is_resized);
  // The low bits keep the prices of one side distinct.
  return {static_cast<furlong::Price>((first & ~0xFFULL) | level_number % 32 * 2),
          static_cast<std::uint32_t>(second) | 1U, static_cast<std::uint32_t>(second >> 32)};
}

std::int64_t FeedModel::get_book_time_ns(std::uint32_t symbol_index, std::uint64_t next_sequence) const noexcept {
  return get_scheduled_time_ns(find_last_sequence(symbol_index, UpdateKind::kBidLevel, next_sequence));
}

furlong::Update FeedModel::make_book_update(std::uint64_t session_id, std::uint64_t sequence) const noexcept {
  const Slot slot = find_slot(sequence);
  const std::uint32_t id = get_instrument_id(session_id, slot.symbol_index);
  const std::uint32_t depth = workload_.book_depth;
  const std::uint64_t change_count = count_book_changes(slot.symbol_index, sequence);
  const bool is_statement = slot.kind == UpdateKind::kBookReset;
  const std::int64_t time_ns =
      is_statement ? get_book_time_ns(slot.symbol_index, sequence + 1) : get_scheduled_time_ns(sequence);
  const bool is_bid = slot.event_offset % 2 == 0;
  furlong::BookLevel level{};
  if (is_statement) {
    level = make_level(session_id, slot.symbol_index, is_bid, change_count + (slot.event_offset - 1) / 2, change_count);
  } else if (slot.event_offset < 2) {
    level.price = make_level(session_id, slot.symbol_index, is_bid, change_count, change_count).price;
  } else {
    level = make_level(session_id, slot.symbol_index, is_bid, change_count + depth - (slot.event_offset == 4),
                       change_count + 1);
  }
  furlong::Update update =
      is_bid ? furlong::make_bid_level(id, time_ns, level) : furlong::make_ask_level(id, time_ns, level);
  if (is_statement && slot.event_offset == 0) update = furlong::make_book_reset(id, time_ns, {depth, 2 * depth});
  const bool is_end = slot.event_offset == (is_statement ? 2 * depth : kBookChangeSize - 1);
  update.flags = is_end ? furlong::kEndOfEventFlag : 0;
  if (slot.is_refresh) update.flags |= furlong::kRefreshFlag | (is_end ? 0 : furlong::kRefreshInEventFlag);
  return update;
}

furlong::Book FeedModel::get_book(std::uint64_t session_id, std::uint32_t symbol_index,
                                  std::uint64_t next_sequence) const noexcept {
  const std::uint64_t change_count = count_book_changes(symbol_index, next_sequence);
  const auto depth = static_cast<std::uint16_t>(workload_.book_depth);
  furlong::Book book{get_book_time_ns(symbol_index, next_sequence), depth, depth, depth};
  for (std::uint32_t index = 0; index < depth; ++index) {
    book.bids[index] = make_level(session_id, symbol_index, true, change_count + index, change_count);
    book.asks[index] = make_level(session_id, symbol_index, false, change_count + index, change_count);
  }
  if (is_inside_event(symbol_index, next_sequence)) {
    for (std::uint64_t sequence = next_sequence - find_slot(next_sequence).event_offset; sequence < next_sequence;
         ++sequence) {
      apply_book_update(book, make_book_update(session_id, sequence));
    }
  }
  std::ranges::sort(std::span(book.bids).first(book.bid_count), std::greater(), &furlong::BookLevel::price);
  std::ranges::sort(std::span(book.asks).first(book.ask_count), std::less(), &furlong::BookLevel::price);
  return book;
}

furlong::Update FeedModel::make_update(std::uint64_t session_id, std::uint64_t sequence) const noexcept {
  const Slot slot = find_slot(sequence);
  if (slot.kind == UpdateKind::kBidLevel || slot.kind == UpdateKind::kBookReset) {
    return make_book_update(session_id, sequence);
  }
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
  if (workload_.book_depth != 0 && find_last_sequence(symbol_index, UpdateKind::kBidLevel, next_sequence) != 0) {
    state.valid_fields |= furlong::kBookValid;
  }
  return state;
}

}  // namespace audit
