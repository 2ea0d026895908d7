#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "furlong/detail/feed_event.hpp"

namespace furlong::c_api {

// C has no make_ functions, and a zeroed update lacks kEndOfEventFlag. A program opts in to events of several messages
// with its first such flag. Until then, each of its messages is one event.
class EventFlags {
 public:
  EventFlags() { copies_.reserve(kInitialCapacity); }

  void observe_updates(std::span<const Update> updates) noexcept {
    has_opted_in_ = has_opted_in_ || std::ranges::any_of(updates, [](const Update& update) {
                      return (update.flags & kEndOfEventFlag) != 0 && update.kind != UpdateKind::kFeedGap;
                    });
  }
  // Each update is a message. The result is valid until the next call.
  [[nodiscard]] std::span<const Update> mark_batch(std::span<const Update> updates) noexcept {
    return mark_last_updates(updates, updates.size());
  }
  // The same for the updates of one message.
  [[nodiscard]] std::span<const Update> mark_message(std::span<const Update> updates) noexcept {
    return mark_last_updates(updates, std::min<std::size_t>(updates.size(), 1));
  }

 private:
  static constexpr std::size_t kInitialCapacity = 4096;

  std::span<const Update> mark_last_updates(std::span<const Update> updates, std::size_t marked_count) noexcept {
    observe_updates(updates);
    if (has_opted_in_) return updates;
    copies_.assign(updates.begin(), updates.end());
    for (Update& update : std::span(copies_).last(marked_count)) {
      if (detail::has_continuing_flags(update)) update.flags |= kEndOfEventFlag;
    }
    return copies_;
  }

  bool has_opted_in_ = false;
  std::vector<Update> copies_;
};

}  // namespace furlong::c_api
