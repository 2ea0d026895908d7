#include "client/instrument_table.hpp"

#include <algorithm>
#include <bit>

namespace furlong {
namespace {

// A copy of a temporary would wait for the stores that initialized it.
constexpr detail::SubscribedInstrument kEmptyInstrument;

// Page faults would put a subscriber milliseconds behind the definitions that open a session, and lengthen its first
// snapshot. Up to the default max_instruments, a limit keeps it under 16 MB; a larger setting is expected to be used.
std::size_t choose_prefaulted_count(std::size_t capacity) noexcept {
  constexpr std::size_t kDefaultCapacity = 131'072;
  return capacity > kDefaultCapacity ? capacity : std::min(capacity, kDefaultCapacity / 2);
}

}  // namespace

InstrumentTable::InstrumentTable(bool is_filtered, std::size_t symbol_count) : is_filtered_(is_filtered) {
  // Growing copies the table, which the first additions should not have to wait for.
  constexpr std::size_t kMinSpareCount = 64;
  reserve_handles(is_filtered ? 2 * symbol_count + kMinSpareCount : 0);
}

void InstrumentTable::reserve_ids(std::uint32_t max_instruments, std::uint32_t user_kind_count) {
  if (user_values_.get_kind_count() != user_kind_count) user_values_ = {instruments_.capacity(), user_kind_count};
  if (!is_filtered_ && max_instruments > instruments_.capacity()) {
    reserve_handles(max_instruments);
    const std::size_t count = instruments_.size();
    for (const std::size_t size : {std::max(count, choose_prefaulted_count(max_instruments)), count}) {
      instruments_.resize(size);
      ids_.resize(size);
    }
  }
  unbind_all();
  handles_.resize(max_instruments, kNone);
  if (!is_filtered_) return;
  needed_keys_.reset(max_instruments + 1);
  fingerprints_.reset(max_instruments);
}

void InstrumentTable::reserve_handles(std::size_t capacity) {
  instruments_.reserve(capacity);
  ids_.reserve(capacity);
  user_values_.reserve_rows(instruments_.capacity());
  invalid_handle_words_.resize(instruments_.capacity() / 64 + 1);
  if (is_filtered_) is_followed_.resize(instruments_.capacity());
  // A filtered snapshot looks up mostly absent symbols, which a sparser table rejects without a comparison.
  const std::size_t buckets_per_handle = is_filtered_ ? 4 : 2;
  buckets_.assign(std::bit_ceil(buckets_per_handle * instruments_.capacity()), kNone);
  for (std::uint32_t handle = 0; handle < instruments_.size(); ++handle)
    index_symbol(handle, instruments_[handle].symbol);
}

void InstrumentTable::set_all_handles_invalid(bool is_invalid) noexcept {
  std::ranges::fill(invalid_handle_words_, is_invalid ? ~std::uint64_t{0} : 0);
}

std::uint32_t InstrumentTable::add_handle(const Symbol& symbol) {
  if (instruments_.size() == instruments_.capacity()) reserve_handles(2 * instruments_.size() + 1);
  const auto handle = static_cast<std::uint32_t>(instruments_.size());
  index_symbol(handle, symbol);
  instruments_.emplace_back(kEmptyInstrument).symbol = symbol;
  ids_.push_back(kNone);
  return handle;
}

std::uint32_t InstrumentTable::find_bucket(const Symbol& symbol) const noexcept {
  const std::uint32_t hash = hash_symbol(symbol);
  const std::uint32_t mask = get_bucket_mask();
  for (std::uint32_t bucket = hash & mask;; bucket = (bucket + 1) & mask) {
    const std::uint32_t value = buckets_[bucket];
    if (value == kNone || ((value ^ hash) <= mask && instruments_[value & mask].symbol == symbol)) return bucket;
  }
}

void InstrumentTable::index_symbol(std::uint32_t handle, const Symbol& symbol) noexcept {
  buckets_[find_bucket(symbol)] = (hash_symbol(symbol) & ~get_bucket_mask()) | handle;
}

std::uint32_t InstrumentTable::find_symbol(const Symbol& symbol) const noexcept {
  const std::uint32_t value = buckets_[find_bucket(symbol)];
  return value == kNone ? kNone : value & get_bucket_mask();
}

void InstrumentTable::prefetch_symbol(const Symbol& symbol) const noexcept {
  __builtin_prefetch(&buckets_[hash_symbol(symbol) & get_bucket_mask()]);
}

void InstrumentTable::prefetch_instruments() const noexcept {
  constexpr std::size_t kMaxInstrumentCount = 8192;
  constexpr std::size_t kBucketsPerLine = 16;
  if (instruments_.size() > kMaxInstrumentCount) return;
  for (std::size_t bucket = 0; bucket < buckets_.size(); bucket += kBucketsPerLine)
    __builtin_prefetch(&buckets_[bucket]);
  for (const detail::SubscribedInstrument& instrument : instruments_) {
    __builtin_prefetch(&instrument.state);
    __builtin_prefetch(&instrument.symbol);
  }
}

std::uint32_t InstrumentTable::find_or_add_symbol(const Symbol& symbol) {
  const std::uint32_t handle = find_symbol(symbol);
  return handle != kNone ? handle : add_handle(symbol);
}

std::uint32_t InstrumentTable::resolve_symbol(const Symbol& symbol) noexcept {
  if (!is_filtered_) return find_or_add_symbol(symbol);
  if (followed_prefixes_.has_prefix_of(symbol)) follow(find_or_add_symbol(symbol));
  const std::uint32_t handle = find_symbol(symbol);
  return is_followed(handle) ? handle : kNone;
}

void InstrumentTable::unfollow(std::uint32_t handle) noexcept {
  is_followed_[handle] = false;
  clear_instrument(handle);
}

void InstrumentTable::clear_instrument(std::uint32_t handle) noexcept {
  if (ids_[handle] != kNone) set_handle(std::exchange(ids_[handle], kNone), kNone);
  instruments_[handle].state = {};
}

void InstrumentTable::set_handle(std::uint32_t instrument_id, std::uint32_t handle) noexcept {
  handles_[instrument_id] = handle;
  if (handle != instrument_id) identity_count_ = std::min(identity_count_, instrument_id);
  while (identity_count_ < handles_.size() && handles_[identity_count_] == identity_count_) ++identity_count_;
  if (!is_filtered_) return;
  if (handle != kNone) {
    needed_keys_.insert(instrument_id + 1);
  } else {
    needed_keys_.erase(instrument_id + 1);
  }
}

void InstrumentTable::bind(std::uint32_t handle, std::uint32_t instrument_id) noexcept {
  if (ids_[handle] != kNone) set_handle(ids_[handle], kNone);
  ids_[handle] = instrument_id;
  set_handle(instrument_id, handle);
}

void InstrumentTable::unbind_all() noexcept {
  for (std::uint32_t& instrument_id : ids_) {
    if (instrument_id != kNone) set_handle(instrument_id, kNone);
    instrument_id = kNone;
  }
}

bool InstrumentTable::accept_definition(const Update& definition) noexcept {
  const std::uint32_t bound_handle = get_handle(definition.instrument_id);
  if (bound_handle != kNone) return instruments_[bound_handle].symbol == definition.symbol;
  if (is_filtered_) fingerprints_.record_symbol(definition.instrument_id, definition.symbol);
  const std::size_t previous_count = instruments_.size();
  const std::uint32_t handle = resolve_symbol(definition.symbol);
  if (handle == kNone) return true;
  if (ids_[handle] != kNone) return false;
  bind(handle, definition.instrument_id);
  if (handle < previous_count) instruments_[handle].state = {};
  return true;
}

}  // namespace furlong
