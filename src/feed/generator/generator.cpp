#include "feed/generator/generator.hpp"

#include <algorithm>
#include <charconv>
#include <limits>
#include <numeric>

namespace furlong {
namespace {

constexpr double kNever = std::numeric_limits<double>::infinity();
constexpr Price kTick = kGeneratedTick;
constexpr std::uint32_t kLotSize = kGeneratedLotSize;
constexpr std::int64_t kChunkSize = 16;                   // Updates with the same spacing.
constexpr std::array<unsigned, 3> kBurstLevels{0, 4, 8};  // Spacing varies over 2^level chunks.
constexpr std::size_t kMaxStepCount = 3;                  // The most updates that one step writes.

// The output function of SplitMix64.
constexpr std::uint64_t mix_bits(std::uint64_t value) noexcept {
  value = (value ^ (value >> 30U)) * 0xBF58'476D'1CE4'E5B9;
  value = (value ^ (value >> 27U)) * 0x94D0'49BB'1331'11EB;
  return value ^ (value >> 31U);
}

constexpr std::uint64_t draw_bits(std::uint64_t& state) noexcept { return mix_bits(state += 0x9E37'79B9'7F4A'7C15); }

constexpr double get_interval_ns(double per_second) noexcept { return per_second > 0 ? 1e9 / per_second : kNever; }

std::uint64_t find_stride(std::uint32_t count) noexcept {
  auto stride = static_cast<std::uint64_t>(count * 0.618);
  while (std::gcd(stride, count) != 1) ++stride;
  return stride;
}

GeneratorConfig get_validated(const GeneratorConfig& config) {
  validate_generator_config(config);
  return config;
}

// Updates are written field by field. Copying a temporary from make_quote would load 16 bytes from several pending
// stores, which the processor cannot forward.
void write_header(Update& update, std::uint32_t id, UpdateKind kind, std::uint8_t flags,
                  std::int64_t time_ns) noexcept {
  update.instrument_id = id;
  update.kind = kind;
  update.flags = flags;
  update.reserved = 0;
  update.source_time_ns = time_ns;
}

// Uses bits 0 to 13 of random_bits.
void write_quote(Update& update, std::uint32_t id, std::int64_t time_ns, std::int32_t bid_ticks,
                 std::uint32_t random_bits) noexcept {
  write_header(update, id, UpdateKind::kQuote, kEndOfEventFlag, time_ns);
  update.quote.bid_price = bid_ticks * kTick;
  update.quote.ask_price = (bid_ticks + 1 + Price{random_bits & 3U}) * kTick;
  update.quote.bid_size = (1 + (random_bits >> 2U & 63U)) * kLotSize;
  update.quote.ask_size = (1 + (random_bits >> 8U & 63U)) * kLotSize;
}

// The first update of an event. Uses bits 16 to 19 of random_bits.
void write_trade(Update& update, std::uint32_t id, std::int64_t time_ns, std::int32_t ticks,
                 std::uint32_t random_bits) noexcept {
  write_header(update, id, UpdateKind::kTrade, 0, time_ns);
  update.payload_words[0] = static_cast<std::uint64_t>(ticks * kTick);
  update.payload_words[1] = (1 + (random_bits >> 16U & 15U)) * std::uint64_t{kLotSize};
  update.payload_words[2] = 0;
}

std::size_t write_status(const TraceBuffer& buffer, double time_ns, std::uint32_t id, TradingStatus status) noexcept {
  buffer.times_ns[0] = static_cast<std::int64_t>(time_ns);
  buffer.updates[0] = make_status(id, buffer.times_ns[0], status);
  return 1;
}

}  // namespace

Symbol get_generated_symbol(std::uint32_t instrument_id, std::string_view root) noexcept {
  Symbol symbol{};
  std::to_chars(std::ranges::copy(root, symbol.bytes.data()).out, symbol.bytes.data() + symbol.bytes.size(),
                instrument_id);
  return symbol;
}

Generator::Generator(const GeneratorConfig& config)
    : config_(get_validated(config)),
      active_count_(config.instrument_count -
                    static_cast<std::uint32_t>(config.instrument_count * config.dormant_fraction)),
      id_stride_(find_stride(config.instrument_count)),
      sampler_(active_count_, config.zipf_exponent),
      random_state_(mix_bits(config.seed)),
      bid_ticks_(config.instrument_count + config.max_listing_count),
      books_(bid_ticks_.size(), config.book_depth),
      rate_(config.rate),
      rate_change_ns_(config.burst_rate != 0 ? static_cast<double>(get_next_burst(config, 0).begin_ns) : kNever),
      hot_set_move_ns_(config.hot_set_period_ns != 0 ? static_cast<double>(config.hot_set_period_ns) : kNever),
      next_halt_ns_(get_interval_ns(config.halts_per_second)),
      next_listing_ns_(config.max_listing_count != 0 ? get_interval_ns(config.listings_per_second) : kNever) {}

std::size_t Generator::read(const TraceBuffer& buffer) noexcept {
  if (is_finished_) return 0;
  std::size_t count = 0;
  while (buffer.size() - count >= kMaxStepCount) {
    const TraceBuffer rest = buffer.get_part(count, buffer.size() - count);
    if (books_.get_pending_count() != 0) {
      count += take_book_updates(rest);
    } else if (defined_count_ < config_.instrument_count) {
      while (time_ns_ >= rate_change_ns_) change_rate();
      count += define_instrument(rest);
      time_ns_ += static_cast<double>(kMaxStepCount + books_.get_pending_count()) *
                  get_interval_ns(std::max(rate_, config_.min_opening_rate));
    } else if (time_ns_ >= next_timer_ns_) {
      const std::size_t timer_count = run_timers(rest);
      time_ns_ += static_cast<double>(timer_count + books_.get_pending_count()) * spacing_ns_;
      count += timer_count;
    } else if (config_.book_depth != 0) {
      start_book_event();
    } else {
      count += generate_events(rest);
    }
  }
  if (config_.updates_per_instant > 1) group_instants(buffer.get_part(0, count));
  return limit_count(buffer.get_part(0, count));
}

// The hot loop. It writes a trade for every event and overwrites it unless the event has one, because that branch
// would be mispredicted. Members are copied to locals, which the stores into the buffer cannot alias.
std::size_t Generator::generate_events(const TraceBuffer& buffer) noexcept {
  if (chunk_remaining_count_ <= 0) start_chunk();
  if (event_index_ == events_.size()) draw_events();
  const auto trade_threshold = static_cast<std::uint32_t>(config_.trade_fraction * 4096);
  const std::size_t end = std::min(buffer.size() - 1, static_cast<std::size_t>(chunk_remaining_count_));
  const std::array<double, 2> steps_ns{spacing_ns_, 2 * spacing_ns_};
  const double next_timer_ns = next_timer_ns_;
  std::int64_t* const times_ns = buffer.times_ns.data();
  Update* const updates = buffer.updates.data();
  std::size_t event_index = event_index_;
  double time_ns = time_ns_;
  std::size_t count = 0;
  while (count < end && event_index != events_.size() && time_ns < next_timer_ns) {
    const Event event = events_[event_index++];
    const std::uint32_t event_bits = event.random_bits;
    std::uint32_t id = event.instrument_id;
    if (bid_ticks_[id] < 0) [[unlikely]]
      id = find_tradable_id(event_bits);
    const std::int32_t old_ticks = bid_ticks_[id];
    const auto step =
        static_cast<std::int32_t>(event_bits >> 14U & 1U) - static_cast<std::int32_t>(event_bits >> 15U & 1U);
    const std::int32_t ticks = std::max(old_ticks + step, 1);
    bid_ticks_[id] = ticks;

    const auto time = static_cast<std::int64_t>(time_ns);
    const std::size_t trade_count = event_bits >> 20U < trade_threshold ? 1 : 0;
    times_ns[count] = time;
    write_trade(updates[count], id, time, old_ticks, event_bits);
    count += trade_count;
    times_ns[count] = time;
    write_quote(updates[count++], id, time, ticks, event_bits);
    time_ns += steps_ns[trade_count];
  }
  event_index_ = event_index;
  time_ns_ = time_ns;
  chunk_remaining_count_ -= static_cast<std::int64_t>(count);
  return count;
}

void Generator::start_book_event() noexcept {
  if (chunk_remaining_count_ <= 0) start_chunk();
  if (event_index_ == events_.size()) draw_events();
  const auto [id, event_bits] = events_[event_index_++];
  books_.change_book(bid_ticks_[id] < 0 ? find_tradable_id(event_bits) : id, static_cast<std::int64_t>(time_ns_),
                     event_bits >> 20U < static_cast<std::uint32_t>(config_.trade_fraction * 4096),
                     mix_bits(event_bits));
  time_ns_ += static_cast<double>(books_.get_pending_count()) * spacing_ns_;
  chunk_remaining_count_ -= static_cast<std::int64_t>(books_.get_pending_count());
}

std::size_t Generator::take_book_updates(const TraceBuffer& buffer) noexcept {
  const std::span<const Update> updates = books_.take_updates(buffer.size());
  std::ranges::copy(updates, buffer.updates.begin());
  std::ranges::transform(updates, buffer.times_ns.begin(), &Update::source_time_ns);
  return updates.size();
}

// A separate pass, so that the price loads are prefetched and no load waits for the address of a price store.
void Generator::draw_events() noexcept {
  std::uint64_t random_state = random_state_;
  for (Event& event : events_) {
    const std::uint64_t random_bits = draw_bits(random_state);
    event = {get_instrument_id(sampler_.sample_rank(static_cast<std::uint32_t>(random_bits))),
             static_cast<std::uint32_t>(random_bits >> 32U)};
    __builtin_prefetch(&bid_ticks_[event.instrument_id], 1);
  }
  random_state_ = random_state;
  event_index_ = 0;
  if (const std::uint32_t listing_count = defined_count_ - config_.instrument_count; listing_count != 0) {
    events_.back().instrument_id =
        config_.instrument_count + static_cast<std::uint32_t>(draw_bits(random_state_) % listing_count);
  }
}

// Sets the spacing of the next chunk. At each level one half of an aligned run of chunks, chosen at random, is faster
// and the other slower by the same fraction, so the mean rate is exact.
void Generator::start_chunk() noexcept {
  spacing_ns_ = get_interval_ns(rate_);
  for (const unsigned level : kBurstLevels) {
    const std::uint64_t half_index = chunk_index_ >> level;
    const std::uint64_t is_slow = (half_index ^ mix_bits(config_.seed + (half_index >> 1U) * 16 + level)) & 1U;
    spacing_ns_ *= 1 + config_.burstiness * (2 * static_cast<double>(is_slow) - 1);
  }
  ++chunk_index_;
  chunk_remaining_count_ += kChunkSize;
}

// Runs one timer that is due, or else finds the next.
std::size_t Generator::run_timers(const TraceBuffer& buffer) noexcept {
  const bool has_halt = ended_halt_count_ != begun_halt_count_;
  const double halt_end_ns = has_halt ? halts_[ended_halt_count_ % kMaxHaltCount].end_time_ns : kNever;
  if (time_ns_ >= rate_change_ns_) {
    change_rate();
  } else if (time_ns_ >= hot_set_move_ns_) {
    // The formerly hottest instruments move a few ranks down, and those of the last ranks replace them.
    rank_offset_ = (rank_offset_ + active_count_ - (1 + draw_bits(random_state_) % 16) % active_count_) % active_count_;
    hot_set_move_ns_ = time_ns_ + static_cast<double>(config_.hot_set_period_ns);
  } else if (time_ns_ >= halt_end_ns) {
    return end_halt(buffer);
  } else if (time_ns_ >= next_halt_ns_) {
    // At most a tenth of the rate goes to each of halts and listings, so that a slow feed still has quotes.
    next_halt_ns_ = time_ns_ + get_interval_ns(std::min(config_.halts_per_second, rate_ / 20));
    return begin_halt(buffer);
  } else if (time_ns_ >= next_listing_ns_) {
    const bool is_last = defined_count_ + 1 == bid_ticks_.size();
    next_listing_ns_ = is_last ? kNever : time_ns_ + get_interval_ns(std::min(config_.listings_per_second, rate_ / 30));
    return define_instrument(buffer);
  } else {
    next_timer_ns_ = std::min({rate_change_ns_, hot_set_move_ns_, halt_end_ns, next_halt_ns_, next_listing_ns_});
  }
  return 0;
}

// The part of the current spacing that lies after the boundary elapses at the new rate.
void Generator::change_rate() noexcept {
  const auto boundary_ns = static_cast<std::int64_t>(rate_change_ns_);
  const BurstInterval burst = get_next_burst(config_, boundary_ns);
  const bool is_burst = boundary_ns >= burst.begin_ns;
  const double new_rate = is_burst ? config_.burst_rate : config_.rate;
  if (defined_count_ >= config_.instrument_count) {
    time_ns_ = rate_change_ns_ + (time_ns_ - rate_change_ns_) * rate_ / new_rate;
  }
  spacing_ns_ *= rate_ / new_rate;
  rate_ = new_rate;
  rate_change_ns_ = static_cast<double>(is_burst ? burst.end_ns : burst.begin_ns);
}

std::size_t Generator::define_instrument(const TraceBuffer& buffer) noexcept {
  const std::uint32_t id = defined_count_++;
  const std::uint64_t random_bits = draw_bits(random_state_);
  const auto time = static_cast<std::int64_t>(time_ns_);
  bid_ticks_[id] = static_cast<std::int32_t>(500 + (random_bits >> 32U) % 50'000);
  buffer.updates[0] =
      make_definition(id, time, get_generated_symbol(id, config_.symbol_roots[id % config_.symbol_roots.size()]));
  buffer.updates[1] = make_status(id, time, TradingStatus::kTrading);
  write_quote(buffer.updates[2], id, time, bid_ticks_[id], static_cast<std::uint32_t>(random_bits));
  std::fill_n(buffer.times_ns.begin(), kMaxStepCount, time);
  if (config_.book_depth != 0) books_.open_book(id, time, buffer.updates[2].quote, random_bits);
  return kMaxStepCount;
}

std::size_t Generator::begin_halt(const TraceBuffer& buffer) noexcept {
  const std::uint32_t id =
      get_instrument_id(sampler_.sample_rank(static_cast<std::uint32_t>(draw_bits(random_state_))));
  const std::uint64_t max_halt_count = std::min<std::uint64_t>(kMaxHaltCount, active_count_ / 2);
  if (bid_ticks_[id] < 0 || begun_halt_count_ - ended_halt_count_ == max_halt_count) return 0;
  bid_ticks_[id] = -bid_ticks_[id];
  halts_[begun_halt_count_++ % kMaxHaltCount] = {id, time_ns_ + static_cast<double>(config_.halt_duration_ns)};
  return write_status(buffer, time_ns_, id, TradingStatus::kHalted);
}

std::size_t Generator::end_halt(const TraceBuffer& buffer) noexcept {
  const std::uint32_t id = halts_[ended_halt_count_++ % kMaxHaltCount].instrument_id;
  bid_ticks_[id] = -bid_ticks_[id];
  return write_status(buffer, time_ns_, id, TradingStatus::kTrading);
}

std::uint32_t Generator::get_instrument_id(std::uint32_t rank) const noexcept {
  const std::uint32_t shifted = rank + rank_offset_;
  const std::uint32_t position = std::min(shifted, shifted - active_count_);  // shifted modulo active_count_
  return static_cast<std::uint32_t>(position * id_stride_ % config_.instrument_count);
}

// Replaces a halted instrument with another one of a similar popularity.
std::uint32_t Generator::find_tradable_id(std::uint32_t random_bits) const noexcept {
  std::uint32_t rank = sampler_.sample_rank(static_cast<std::uint32_t>(mix_bits(random_bits)));
  while (bid_ticks_[get_instrument_id(rank)] < 0) rank = (rank + 1) % active_count_;
  return get_instrument_id(rank);
}

void Generator::group_instants(const TraceBuffer& buffer) noexcept {
  for (std::size_t index = 0; index < buffer.size(); ++index) {
    if ((generated_count_ + index) % config_.updates_per_instant == 0) instant_time_ns_ = buffer.times_ns[index];
    buffer.times_ns[index] = buffer.updates[index].source_time_ns = instant_time_ns_;
  }
}

// Applies duration_ns and update_count to the updates just generated, and returns how many remain.
std::size_t Generator::limit_count(const TraceBuffer& buffer) noexcept {
  std::size_t count = buffer.size();
  if (config_.duration_ns != 0 && buffer.times_ns.back() >= config_.duration_ns) {
    count = static_cast<std::size_t>(std::ranges::lower_bound(buffer.times_ns, config_.duration_ns) -
                                     buffer.times_ns.begin());
    is_finished_ = true;
  }
  if (config_.update_count != 0 && generated_count_ + count >= config_.update_count) {
    count = config_.update_count - generated_count_;
    buffer.updates[count - 1].flags |= kEndOfEventFlag;
    is_finished_ = true;
  }
  generated_count_ += count;
  return count;
}

}  // namespace furlong
