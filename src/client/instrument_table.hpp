#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "client/key_set.hpp"
#include "client/prefix_set.hpp"
#include "client/symbol_fingerprints.hpp"
#include "furlong/detail/poll_batch.hpp"
#include "os/huge_page_allocator.hpp"

namespace furlong {

// A subscriber's private state: one entry for each handle, and the bindings between handles and the epoch's ids.
class InstrumentTable {
 public:
  static constexpr std::uint32_t kNone = 0xFFFF'FFFF;
  static constexpr std::size_t kDefaultCapacity = 131'072;  // The default max_instruments.

  // With is_filtered it follows no symbol at first, and has room for more than symbol_count.
  InstrumentTable(bool is_filtered, std::size_t symbol_count);

  // Allocates for a segment with this many ids, so that the data path does not, and removes all bindings.
  void reserve_ids(std::uint32_t max_instruments, std::uint32_t user_kind_count = 0, std::uint32_t book_depth = 0);

  [[nodiscard]] bool is_filtered() const noexcept { return is_filtered_; }
  [[nodiscard]] std::span<detail::SubscribedInstrument> get_instruments() noexcept { return instruments_; }
  [[nodiscard]] std::span<const detail::SubscribedInstrument> get_instruments() const noexcept { return instruments_; }
  [[nodiscard]] std::size_t get_id_count() const noexcept { return handles_.size(); }
  [[nodiscard]] detail::UserValueTable& get_user_values() noexcept { return user_values_; }
  [[nodiscard]] std::size_t get_instrument_count() const noexcept { return instruments_.size(); }

  [[nodiscard]] detail::InvalidHandles get_invalid_handles() noexcept { return {invalid_handle_words_.data()}; }
  [[nodiscard]] bool has_invalid_handles() const noexcept;
  void set_all_handles_invalid(bool is_invalid) noexcept;

  // With a filter. Its max_key is max_instruments + 1.
  [[nodiscard]] const KeySet& get_needed_keys() const noexcept { return needed_keys_; }
  [[nodiscard]] SymbolFingerprints& get_fingerprints() noexcept { return fingerprints_; }

  // A followed symbol is bound whenever it is defined, so it may only start to be followed as part of a snapshot.
  void follow(std::uint32_t handle) noexcept;
  // Also removes its binding. To save a cache miss, its state is undefined until follow clears it.
  void unfollow(std::uint32_t handle) noexcept;
  // A bit for each handle. Null without a filter.
  [[nodiscard]] const std::uint64_t* get_followed_words() const noexcept {
    return is_filtered_ ? followed_words_.data() : nullptr;
  }
  // Appends those whose symbol starts with `prefix`.
  void find_followed_handles(const Symbol& prefix, std::vector<std::uint32_t>& handles) const;
  [[nodiscard]] PrefixSet& get_followed_prefixes() noexcept { return followed_prefixes_; }
  // Prefixes whose addition is in progress. They are followed for the ids below end_id.
  struct PartialPrefixes {
    PrefixSet prefixes;
    std::uint32_t end_id = 0;
  };
  [[nodiscard]] PartialPrefixes& get_partial_prefixes() noexcept { return partial_prefixes_; }
  [[nodiscard]] bool is_followed(std::uint32_t handle) const noexcept {
    return handle != kNone && (!is_filtered_ || (followed_words_[handle / 64] >> (handle % 64) & 1U) != 0);
  }
  [[nodiscard]] bool follows_symbol(const Symbol& symbol) const noexcept {
    return is_followed(find_symbol(symbol)) || followed_prefixes_.has_prefix_of(symbol);
  }

  [[nodiscard]] std::uint32_t find_or_add_symbol(const Symbol& symbol);
  // These return a handle's index, or kNone.
  [[nodiscard]] std::uint32_t find_symbol(const Symbol& symbol) const noexcept;
  // The handle of a followed symbol. A new one that a prefix or the absence of a filter selects gets the next handle.
  [[nodiscard]] std::uint32_t resolve_symbol(const Symbol& symbol, std::uint32_t instrument_id = kNone) noexcept;
  // True if added_count more handles fit without a rebuild of the hash table. Otherwise it has done a part of that
  // rebuild, for up to max_step_count handles.
  [[nodiscard]] bool prepare_handles(std::size_t added_count, std::size_t max_step_count);
  // Follows the addition of a single handle. It spreads the next rebuild over the last quarter of the capacity.
  void prepare_later_handles();
  // Starts the cache miss of a later lookup of `symbol`.
  void prefetch_symbol(const Symbol& symbol) const noexcept;
  // Starts the cache misses of looking up and overwriting every instrument, if they fit a core's cache.
  void prefetch_instruments() const noexcept;
  [[nodiscard]] std::uint32_t get_handle(std::uint32_t instrument_id) const noexcept {
    // The bitmap is 32 times smaller, so an unsubscribed id is rarely a cache miss.
    return !is_filtered_ || needed_keys_.contains(instrument_id + 1) ? handles_[instrument_id] : kNone;
  }
  void prefetch_handle(std::uint32_t instrument_id) const noexcept {
    __builtin_prefetch(needed_keys_.get_bitmap() + (instrument_id + 1) / 64);
    __builtin_prefetch(&handles_[instrument_id]);
  }
  // Each id below this is its own handle, as is usual without a filter. That saves the cache miss of the lookup.
  [[nodiscard]] std::uint32_t get_identity_count() const noexcept { return identity_count_; }

  [[nodiscard]] std::uint32_t get_id(std::uint32_t handle) const noexcept { return ids_[handle]; }
  // Takes `handle` away from the id that it had, if any. `instrument_id` must be unbound.
  void bind(std::uint32_t handle, std::uint32_t instrument_id) noexcept;
  void unbind_all() noexcept;
  // Removes its binding and its state.
  void clear_instrument(std::uint32_t handle) noexcept;

  // Binds a subscribed symbol at its first definition. False if the definition contradicts a binding.
  [[nodiscard]] bool accept_definition(const Update& definition) noexcept;

 private:
  // Handles by symbol, with linear probing. A node-based map would allocate when a symbol is defined mid-day.
  // The bits above get_mask() are those of the hash, so that a collision rarely loads another symbol.
  struct Buckets : HugePageVector<std::uint32_t> {
    [[nodiscard]] std::uint32_t get_mask() const noexcept { return size() - 1; }
  };

  [[nodiscard]] std::uint32_t find_bucket(const Buckets& buckets, const Symbol& symbol) const noexcept;
  void index_symbol(Buckets& buckets, std::uint32_t handle, const Symbol& symbol) const noexcept;
  void begin_growth(std::size_t capacity, bool is_in_steps = false);
  // True once it has replaced buckets_.
  bool advance_growth(std::size_t max_step_count);
  void set_handle(std::uint32_t instrument_id, std::uint32_t handle) noexcept;
  std::uint32_t add_handle(const Symbol& symbol);

  bool is_filtered_;
  std::uint32_t identity_count_ = 0;
  HugePageVector<detail::SubscribedInstrument> instruments_;
  HugePageVector<std::uint32_t> ids_;      // By handle.
  HugePageVector<std::uint32_t> handles_;  // By id.
  detail::UserValueTable user_values_;     // By handle.
  std::vector<std::uint64_t> invalid_handle_words_;
  KeySet needed_keys_;
  SymbolFingerprints fingerprints_;
  std::vector<std::uint64_t> followed_words_;  // With a filter.
  HugePageVector<std::uint64_t> heads_;        // By handle, with a filter: the first eight bytes of the symbol.
  PrefixSet followed_prefixes_;
  PartialPrefixes partial_prefixes_;
  Buckets buckets_;
  std::size_t capacity_ = 0;  // Of buckets_, in handles.
  // The replacement of buckets_, while its capacity is not 0. It has the handles below indexed_count.
  struct {
    Buckets buckets;
    std::size_t bucket_count = 0;
    std::size_t capacity = 0;
    std::uint32_t indexed_count = 0;
  } growth_;
};

}  // namespace furlong
