#include "feed/generator/book_generator.hpp"

#include <algorithm>
#include <bit>

namespace furlong {
namespace {

// From a level to the next worse price of its side.
constexpr Price get_price_step(bool is_ask) noexcept { return is_ask ? kGeneratedTick : -kGeneratedTick; }

// It uses bits 0 to 9 of random_bits.
BookLevel draw_level(Price price, std::uint64_t random_bits) noexcept {
  const auto lot_count = static_cast<std::uint32_t>(1 + (random_bits & 63U));
  return {price, lot_count * kGeneratedLotSize, 1 + static_cast<std::uint32_t>(random_bits >> 6U & 15U) % lot_count};
}

}  // namespace

BookGenerator::BookGenerator(std::uint32_t instrument_count, std::uint32_t depth) : depth_(depth), books_(depth) {
  static_cast<void>(books_.open_row(instrument_count - 1, depth));
  updates_.reserve(2 * detail::get_book_row_length(depth));
}

void BookGenerator::open_book(std::uint32_t instrument_id, std::int64_t time_ns, const Quote& quote,
                              std::uint64_t random_bits) noexcept {
  begin_event(instrument_id, time_ns);
  append_update(make_book_reset(instrument_id, time_ns, {depth_, 2 * depth_}));
  for (const bool is_ask : {false, true}) {
    BookLevel level{is_ask ? quote.ask_price : quote.bid_price, is_ask ? quote.ask_size : quote.bid_size, 1};
    for (std::uint32_t index = 0; index < depth_; ++index) {
      set_level(is_ask, level);
      random_bits = std::rotr(random_bits, 7);
      level = draw_level(level.price + get_price_step(is_ask), random_bits);
    }
  }
  updates_.back().flags = kEndOfEventFlag;
}

void BookGenerator::change_book(std::uint32_t instrument_id, std::int64_t time_ns, bool has_trade,
                                std::uint64_t random_bits) noexcept {
  begin_event(instrument_id, time_ns);
  const Quote previous_quote = get_quote();
  const bool is_ask = (random_bits >> 32U & 1U) != 0;
  const std::uint64_t choice = random_bits >> 33U & 7U;
  const auto index =
      static_cast<std::size_t>(std::min(random_bits >> 36U & 255U, random_bits >> 44U & 255U) * depth_ / 256);
  if (has_trade) {  // It takes the best level, and in half of the events the rest of its order stays at that price.
    const BookLevel best = get_level(is_ask, 0);
    append_update(make_trade(instrument_id, time_ns, {best.price, best.size}));
    remove_level(is_ask, 0, random_bits);
    if (choice < 4) set_level(!is_ask, draw_level(best.price, random_bits >> 16U));
  } else if (choice == 0) {
    remove_level(is_ask, index, random_bits);
  } else if (choice < 3) {  // The price before that level's is new, unless it has a level already or would cross.
    const Price price = get_level(is_ask, index).price - get_price_step(is_ask);
    set_level(is_ask,
              draw_level(price != get_level(!is_ask, 0).price ? price : get_level(is_ask, 0).price, random_bits));
  } else {
    set_level(is_ask, draw_level(get_level(is_ask, index).price, random_bits));
  }
  if (const Quote quote = get_quote(); quote != previous_quote)
    append_update(make_quote(instrument_id, time_ns, quote));
  updates_.back().flags = kEndOfEventFlag;
}

std::span<const Update> BookGenerator::take_updates(std::size_t max_count) noexcept {
  const std::span updates = std::span(updates_).subspan(taken_count_, std::min(max_count, get_pending_count()));
  taken_count_ += updates.size();
  return updates;
}

void BookGenerator::begin_event(std::uint32_t instrument_id, std::int64_t time_ns) noexcept {
  instrument_id_ = instrument_id;
  time_ns_ = time_ns;
  row_ = books_.open_row(instrument_id, depth_);
  updates_.clear();
  taken_count_ = 0;
}

void BookGenerator::append_update(Update update) noexcept {
  update.flags = 0;
  if (is_book_kind(update.kind)) books_.apply_update(instrument_id_, depth_, update);
  updates_.push_back(update);
}

void BookGenerator::set_level(bool is_ask, const BookLevel& level) noexcept {
  append_update((is_ask ? make_ask_level : make_bid_level)(instrument_id_, time_ns_, level));
}

void BookGenerator::remove_level(bool is_ask, std::size_t index, std::uint64_t random_bits) noexcept {
  const auto step_count = static_cast<Price>(1 + (random_bits >> 10U & 1U));
  const Price next_price = get_level(is_ask, depth_ - 1).price + step_count * get_price_step(is_ask);
  set_level(is_ask, {get_level(is_ask, index).price, 0, 0});
  set_level(is_ask, draw_level(next_price, random_bits));
}

Quote BookGenerator::get_quote() const noexcept {
  const BookLevel& bid = get_level(false, 0);
  const BookLevel& ask = get_level(true, 0);
  return {bid.price, ask.price, bid.size, ask.size};
}

}  // namespace furlong
