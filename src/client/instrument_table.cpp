#include "client/instrument_table.hpp"

#include <algorithm>
#include <bit>
#include <functional>
#include <utility>

#include "core/unaligned.hpp"

namespace furlong {
namespace {

// A copy of a temporary would wait for the stores that initialized it.
constexpr detail::SubscribedInstrument kEmptyInstrument;
constexpr std::size_t kUnlimitedStepCount = UINT32_MAX;

// Page faults would put a subscriber milliseconds behind the definitions that open a session, and lengthen its first
// snapshot. Up to the default max_instruments, a limit keeps it under 16 MB; a larger setting is expected to be used.
std::size_t choose_prefaulted_count(std::size_t capacity) noexcept {
  constexpr std::size_t kDefaultCapacity = InstrumentTable::kDefaultCapacity;
  return capacity > kDefaultCapacity ? capacity : std::min(capacity, kDefaultCapacity / 2);
}

// For the unused capacity. The fault of one huge page can take milliseconds, above all in a virtual machine.
template <typename Vector>
void avoid_huge_pages(Vector& values) noexcept {
  const std::size_t size = values.capacity() * sizeof(values[0]);
  const std::size_t offset = (values.size() * sizeof(values[0]) + kHugePageSize - 1) / kHugePageSize * kHugePageSize;
  if (size >= kHugePageSize && offset < size)
    madvise(reinterpret_cast<std::byte*>(values.data()) + offset, size - offset, MADV_NOHUGEPAGE);
}

template <typename Vector>
void reserve_elements(Vector& values, std::size_t count, bool has_small_pages) {
  Vector larger;
  larger.reserve(count);
  if (has_small_pages) avoid_huge_pages(larger);
  larger.assign(values.begin(), values.end());
  values = std::move(larger);
}

std::uint64_t get_head(const Symbol& symbol) noexcept {
  return read_unaligned<std::uint64_t>(std::as_bytes(std::span(symbol.bytes)), 0);
}

}  // namespace

InstrumentTable::InstrumentTable(bool is_filtered, std::size_t symbol_count) : is_filtered_(is_filtered) {
  // Growing copies the table, which the first additions should not have to wait for.
  constexpr std::size_t kMinSpareCount = 64;
  begin_growth(is_filtered ? 2 * symbol_count + kMinSpareCount : 0);
  advance_growth(kUnlimitedStepCount);
}

void InstrumentTable::reserve_ids(std::uint32_t max_instruments, std::uint32_t user_kind_count,
                                  std::uint32_t book_depth) {
  if (!user_values_.has_shape(user_kind_count, book_depth))
    user_values_ = {instruments_.capacity(), user_kind_count, book_depth};
  if (!is_filtered_ && max_instruments > capacity_) {
    begin_growth(max_instruments);
    advance_growth(kUnlimitedStepCount);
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

void InstrumentTable::begin_growth(std::size_t capacity, bool is_in_steps) {
  // The rows change, so they cannot be copied in steps. A large filtered table reserves the addresses for every id.
  constexpr std::size_t kMaxCopiedRowCount = 2048;
  if (capacity > instruments_.capacity()) {
    const std::size_t row_count = capacity + (is_filtered_ && capacity > kMaxCopiedRowCount ? 2 * handles_.size() : 0);
    reserve_elements(instruments_, row_count, is_in_steps);
    reserve_elements(ids_, row_count, is_in_steps);
    reserve_elements(heads_, is_filtered_ ? row_count : 0, is_in_steps);
    user_values_.reserve_rows(row_count);
  }
  // A filtered snapshot looks up mostly absent symbols, which a sparser table rejects without a comparison.
  growth_ = {.bucket_count = std::bit_ceil((is_filtered_ ? 4 : 2) * capacity), .capacity = capacity};
  reserve_elements(growth_.buckets, growth_.bucket_count, is_in_steps);
}

bool InstrumentTable::advance_growth(std::size_t max_step_count) {
  constexpr std::size_t kBucketsPerStep = 8;
  constexpr std::uint32_t kPrefetchDistance = 16;
  const std::size_t bucket_count = growth_.bucket_count;
  Buckets& buckets = growth_.buckets;
  const std::size_t filled_count = std::min(bucket_count - buckets.size(), kBucketsPerStep * max_step_count);
  buckets.resize(buckets.size() + filled_count, kNone);
  if (buckets.size() != bucket_count) return false;
  std::uint32_t& handle = growth_.indexed_count;
  for (const std::size_t end = std::min(instruments_.size(), handle + max_step_count); handle < end; ++handle) {
    if (handle + kPrefetchDistance < end)
      __builtin_prefetch(&buckets[hash_symbol(instruments_[handle + kPrefetchDistance].symbol) & buckets.get_mask()]);
    index_symbol(buckets, handle, instruments_[handle].symbol);
  }
  if (handle != instruments_.size()) return false;
  buckets_ = std::move(buckets);
  capacity_ = std::exchange(growth_.capacity, 0);
  invalid_handle_words_.resize(capacity_ / 64 + 1);
  if (is_filtered_) followed_words_.resize(capacity_ / 64 + 1);
  return true;
}

bool InstrumentTable::prepare_handles(std::size_t added_count, std::size_t max_step_count) {
  const std::size_t required_count = instruments_.size() + added_count;
  const bool is_in_steps = max_step_count != kUnlimitedStepCount;
  if (is_in_steps && added_count != 0) {
    avoid_huge_pages(instruments_);
    avoid_huge_pages(ids_);
    avoid_huge_pages(heads_);
  }
  if (required_count <= capacity_) return true;
  if (growth_.capacity < required_count) begin_growth(std::max(2 * capacity_, required_count), is_in_steps);
  return advance_growth(max_step_count);
}

void InstrumentTable::prepare_later_handles() {
  // A rebuild takes at most three steps for each handle of the capacity. Without a segment, no price is fresh.
  constexpr std::size_t kStepsPerHandle = 16;
  if (is_filtered_ && !handles_.empty())
    static_cast<void>(prepare_handles(instruments_.size() / 3 + 1, kStepsPerHandle));
}

bool InstrumentTable::has_invalid_handles() const noexcept {
  const std::span words = std::span(invalid_handle_words_).first(instruments_.size() / 64);
  const std::uint64_t last_mask = (std::uint64_t{1} << (instruments_.size() % 64)) - 1;
  return (invalid_handle_words_[words.size()] & last_mask) != 0 || std::ranges::any_of(words, std::identity());
}

void InstrumentTable::set_all_handles_invalid(bool is_invalid) noexcept {
  std::ranges::fill(invalid_handle_words_, is_invalid ? ~std::uint64_t{0} : 0);
}

std::uint32_t InstrumentTable::add_handle(const Symbol& symbol) {
  static_cast<void>(prepare_handles(1, kUnlimitedStepCount));
  const auto handle = static_cast<std::uint32_t>(instruments_.size());
  index_symbol(buckets_, handle, symbol);
  instruments_.emplace_back(kEmptyInstrument).symbol = symbol;
  ids_.push_back(kNone);
  if (is_filtered_) heads_.push_back(get_head(symbol));
  return handle;
}

std::uint32_t InstrumentTable::find_bucket(const Buckets& buckets, const Symbol& symbol) const noexcept {
  const std::uint32_t hash = hash_symbol(symbol);
  const std::uint32_t mask = buckets.get_mask();
  for (std::uint32_t bucket = hash & mask;; bucket = (bucket + 1) & mask) {
    const std::uint32_t value = buckets[bucket];
    if (value == kNone || ((value ^ hash) <= mask && instruments_[value & mask].symbol == symbol)) return bucket;
  }
}

void InstrumentTable::index_symbol(Buckets& buckets, std::uint32_t handle, const Symbol& symbol) const noexcept {
  buckets[find_bucket(buckets, symbol)] = (hash_symbol(symbol) & ~buckets.get_mask()) | handle;
}

std::uint32_t InstrumentTable::find_symbol(const Symbol& symbol) const noexcept {
  const std::uint32_t value = buckets_[find_bucket(buckets_, symbol)];
  return value == kNone ? kNone : value & buckets_.get_mask();
}

void InstrumentTable::prefetch_symbol(const Symbol& symbol) const noexcept {
  __builtin_prefetch(&buckets_[hash_symbol(symbol) & buckets_.get_mask()]);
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

std::uint32_t InstrumentTable::resolve_symbol(const Symbol& symbol, std::uint32_t instrument_id) noexcept {
  if (!is_filtered_) return find_or_add_symbol(symbol);
  if (followed_prefixes_.has_prefix_of(symbol) ||
      (instrument_id < partial_prefixes_.end_id && partial_prefixes_.prefixes.has_prefix_of(symbol))) {
    const std::uint32_t handle = find_or_add_symbol(symbol);
    follow(handle);
    return handle;
  }
  const std::uint32_t handle = find_symbol(symbol);
  return is_followed(handle) ? handle : kNone;
}

void InstrumentTable::follow(std::uint32_t handle) noexcept {
  if (is_followed(handle)) return;
  followed_words_[handle / 64] |= std::uint64_t{1} << (handle % 64);
  instruments_[handle].state = kEmptyInstrument.state;
}

void InstrumentTable::unfollow(std::uint32_t handle) noexcept {
  followed_words_[handle / 64] &= ~(std::uint64_t{1} << (handle % 64));
  if (ids_[handle] != kNone) set_handle(std::exchange(ids_[handle], kNone), kNone);
}

void InstrumentTable::find_followed_handles(const Symbol& prefix, std::vector<std::uint32_t>& handles) const {
  const std::string_view text = prefix.get_text();
  const bool is_long = text.size() > sizeof(std::uint64_t);
  const std::uint64_t mask = UINT64_MAX >> 8 * (sizeof(std::uint64_t) - std::min(text.size(), sizeof(std::uint64_t)));
  const std::uint64_t head = get_head(prefix);
  for (std::uint32_t index = 0; index < followed_words_.size(); ++index) {
    for (std::uint64_t bits = followed_words_[index]; bits != 0; bits &= bits - 1) {
      const std::uint32_t handle = 64 * index + std::countr_zero(bits);
      if ((heads_[handle] & mask) == head && (!is_long || instruments_[handle].symbol.get_text().starts_with(text)))
        handles.push_back(handle);
    }
  }
}

void InstrumentTable::clear_instrument(std::uint32_t handle) noexcept {
  if (ids_[handle] != kNone) set_handle(std::exchange(ids_[handle], kNone), kNone);
  instruments_[handle].state = kEmptyInstrument.state;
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
  const std::uint32_t handle = resolve_symbol(definition.symbol, definition.instrument_id);
  if (handle == kNone) return true;
  if (ids_[handle] != kNone) return false;
  bind(handle, definition.instrument_id);
  if (handle < previous_count) instruments_[handle].state = {};
  if (handle == previous_count) prepare_later_handles();
  return true;
}

}  // namespace furlong
