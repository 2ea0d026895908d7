#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "furlong/update.hpp"

namespace furlong {

// Restated updates whose position the feed has not reached, in the order of their positions. It allocates only in its
// constructor.
class PendingRestatements {
 public:
  struct Entry {
    std::pair<std::uint64_t, std::uint64_t> key;  // The session id and the next sequence.
    Update update;
  };

  explicit PendingRestatements(std::size_t capacity) { entries_.reserve(capacity); }

  // False, and adds nothing, if the updates do not fit.
  [[nodiscard]] bool add_updates(const FeedPosition& position, std::span<const Update> updates) noexcept {
    const auto has_space = [&] { return updates.size() <= entries_.capacity() - entries_.size(); };
    if (!has_space() || 2 * first_index_ >= std::ssize(entries_)) {
      entries_.erase(entries_.begin(), entries_.begin() + std::exchange(first_index_, 0));
    }
    if (!has_space()) return false;
    const std::span<const Entry> equal = find_entries(position);
    auto entry = entries_.insert(entries_.begin() + get_end_index(equal), updates.size(), {get_key(position), {}});
    for (const Update& update : updates) (entry++)->update = update;
    return true;
  }

  // Removes the entries up to `position`, and returns those at it. They are valid until the next add_updates.
  [[nodiscard]] std::span<const Entry> take_entries(const FeedPosition& position) noexcept {
    const std::span<const Entry> entries = find_entries(position);
    first_index_ = get_end_index(entries);
    return entries;
  }

  [[nodiscard]] bool contains(const FeedPosition& position) const noexcept { return !find_entries(position).empty(); }
  [[nodiscard]] bool is_empty() const noexcept { return first_index_ == std::ssize(entries_); }
  void discard_session(std::uint64_t session_id) noexcept { static_cast<void>(take_entries({session_id, UINT64_MAX})); }
  void clear() noexcept { first_index_ = std::ssize(entries_); }

 private:
  [[nodiscard]] static decltype(Entry::key) get_key(const FeedPosition& position) noexcept {
    return {position.session_id, position.next_sequence};
  }
  [[nodiscard]] std::span<const Entry> find_entries(const FeedPosition& position) const noexcept {
    return std::ranges::equal_range(entries_.begin() + first_index_, entries_.end(), get_key(position), {},
                                    &Entry::key);
  }
  [[nodiscard]] std::ptrdiff_t get_end_index(std::span<const Entry> entries) const noexcept {
    return entries.data() - entries_.data() + std::ssize(entries);
  }

  std::vector<Entry> entries_;
  std::ptrdiff_t first_index_ = 0;  // Those before it are removed.
};

}  // namespace furlong
