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

  [[nodiscard]] bool has_additions() const noexcept { return !additions_.empty(); }
  // Precedes a snapshot of the whole table, which then includes the additions.
  void follow_all_additions() noexcept { follow_additions(additions_.size()); }

  enum class Progress : std::uint8_t { kAdded, kReaderIsBehind, kFailed };
  // For a table that is exact at ring_position.
  [[nodiscard]] Progress advance_additions(const SegmentView& view, std::uint64_t ring_position) noexcept;
  // The defined instruments of the last kAdded.
  [[nodiscard]] std::span<const InstrumentHandle> get_added_instruments() const noexcept { return added_instruments_; }
  [[nodiscard]] const StreamPosition& get_addition_position() const noexcept { return copies_.get_position(); }
  // Whether the last kAdded had a prefix, or a symbol without a definition.
  [[nodiscard]] bool may_addition_lack_symbols() const noexcept { return may_addition_lack_symbols_; }
  [[nodiscard]] bool has_prefixes() const noexcept { return !prefixes_.is_empty(); }

  // Whether the symbol itself was requested, as opposed to a prefix of it.
  [[nodiscard]] bool is_listed(std::uint32_t handle) const noexcept {
    return handle < is_listed_.size() && is_listed_[handle];
  }
  [[nodiscard]] std::vector<std::string> get_undefined_symbols() const;

 private:
  [[nodiscard]] Symbol parse_text(const char* parameter_name, std::string_view text) const;
  void remove_unless_selected(std::uint32_t handle);
  void follow_additions(std::size_t count) noexcept;
  void install_copies() noexcept;

  InstrumentTable& table_;
  std::vector<bool> is_listed_;  // By handle.
  PrefixSet prefixes_;
  std::vector<std::uint32_t> removed_handles_;  // Nothing selected them after some call. It can have repeats.

  std::vector<SymbolPattern> additions_;
  std::size_t copied_count_ = 0;  // copies_ covers this many of additions_.
  PartialSnapshot copies_;
  std::uint64_t fingerprint_version_ = 0;  // When the ids of copies_ were chosen.
  std::vector<InstrumentHandle> added_instruments_;
  bool may_addition_lack_symbols_ = false;
};

}  // namespace furlong
