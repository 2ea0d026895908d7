#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "client/change_queue.hpp"
#include "client/instrument_table.hpp"
#include "client/partial_snapshot.hpp"
#include "furlong/subscriber.hpp"

namespace furlong {

// The symbols and prefixes that the program has requested, and the steps that make an InstrumentTable follow them.
//
// An addition cannot take effect at once: the segment's table may be ahead of the reader. So its entries are copied as
// of the cursor, and enter the table once the reader has passed that position (journal/changing-subscriptions.md).
// Prefixes take that step for one range of ids after another, so that no poll is long.
//
// Invariant: the table follows each requested pattern that is not in added_symbols_, added_prefixes_ or
// scanned_prefixes_. It follows those of scanned_prefixes_ for the ids below its PartialPrefixes::end_id.
class Subscription {
 public:
  // Throws std::invalid_argument for a bad or repeated symbol, or a bad prefix.
  Subscription(InstrumentTable& table, const SubscriberOptions& options);

  // These throw std::invalid_argument for bad text, and if the table is not filtered.
  InstrumentHandle add_symbol(std::string_view text);
  void add_prefix(std::string_view text);
  // False if it was not requested. Its instruments leave the table in apply_removals.
  bool remove_symbol(std::string_view text);
  bool remove_prefix(std::string_view text);

  // No update of the table's instruments may be waiting for its delivery.
  void apply_removals(ChangeQueue& changes) noexcept;
  [[nodiscard]] bool has_removals() const noexcept { return !removed_handles_.empty(); }

  [[nodiscard]] bool has_additions() const noexcept {
    return !added_symbols_.empty() || !added_prefixes_.empty() || !scanned_prefixes_.empty();
  }
  // True from a step's copy until the reader has reached its position.
  [[nodiscard]] bool has_pending_copies() const noexcept { return has_copies_; }
  // Every requested pattern, if the table has never followed one. Otherwise empty.
  [[nodiscard]] std::vector<SymbolPattern> get_first_additions() const;
  // Precedes a snapshot of the whole table, which then includes the additions.
  void follow_all_additions() noexcept;
  // Follows each handle that a followed prefix selects, also if its symbol has no definition. A snapshot must follow.
  void follow_prefixed_handles() noexcept;

  enum class Progress : std::uint8_t { kAdded, kInProgress, kFailed };
  // For a table that is exact at ring_position. It copies at most max_entry_count entries for prefixes.
  [[nodiscard]] Progress advance_additions(const SegmentView& view, std::uint64_t ring_position,
                                           std::size_t max_entry_count) noexcept;
  // The defined instruments of the last kAdded.
  [[nodiscard]] std::span<const InstrumentHandle> get_added_instruments() const noexcept { return added_instruments_; }
  [[nodiscard]] const StreamPosition& get_addition_position() const noexcept { return copies_.get_position(); }
  // Whether the last kAdded completed a prefix, or a symbol without a definition.
  [[nodiscard]] bool may_addition_lack_symbols() const noexcept { return may_addition_lack_symbols_; }
  [[nodiscard]] const PrefixSet& get_prefixes() const noexcept { return prefixes_; }
  [[nodiscard]] bool has_prefixes() const noexcept { return !prefixes_.is_empty(); }

  // Whether the symbol itself was requested, as opposed to a prefix of it.
  [[nodiscard]] bool is_listed(std::uint32_t handle) const noexcept {
    return handle < is_listed_.size() && is_listed_[handle];
  }
  [[nodiscard]] std::vector<std::string> get_undefined_symbols() const;

 private:
  [[nodiscard]] Symbol parse_text(const char* parameter_name, std::string_view text) const;
  void follow_symbols(std::size_t count) noexcept;
  void begin_scan();
  void cancel_scan();
  void finish_scan();
  [[nodiscard]] std::vector<std::uint32_t> find_step_ids(std::size_t max_entry_count);
  void install_copies() noexcept;

  InstrumentTable& table_;
  std::vector<bool> is_listed_;  // By handle.
  PrefixSet prefixes_;
  std::vector<std::uint32_t> removed_handles_;  // Nothing selected them after some call. It can have repeats.

  std::vector<SymbolPattern> added_symbols_;
  std::vector<SymbolPattern> added_prefixes_;  // They wait for the next scan of the ids.
  std::vector<SymbolPattern> scanned_prefixes_;
  // While has_copies_, copies_ covers this many of added_symbols_, and scanned_prefixes_ for the ids below the other.
  bool has_copies_ = false;
  std::size_t copied_symbol_count_ = 0;
  std::uint32_t copied_end_id_ = 0;
  PartialSnapshot copies_;
  std::uint64_t fingerprint_version_ = 0;  // When the ids of copies_ were chosen.
  std::vector<InstrumentHandle> added_instruments_;
  bool may_addition_lack_symbols_ = false;
  bool has_followed_patterns_ = false;
};

}  // namespace furlong
