#pragma once

#include <algorithm>
#include <span>
#include <utility>
#include <vector>

#include "furlong/detail/feed_event.hpp"
#include "furlong/feed_message.hpp"
#include "os/logger.hpp"

namespace furlong {

// Applies a program's EventEnds to its calls. Only the declaration changes an update, so nothing is inferred.
class EventEndPolicy {
 public:
  void set_event_ends(EventEnds event_ends) {
    event_ends_ = event_ends;
    if (event_ends == EventEnds::kEachMessage) copies_.reserve(kInitialCapacity);
  }
  // True if publish_updates has nothing to do.
  [[nodiscard]] bool is_flagged() const noexcept { return event_ends_ == EventEnds::kFlagged; }

  // Calls publish(updates). They are one message if is_one_message, and otherwise one each.
  template <typename Publish>
  PublishResult publish_updates(std::span<const Update> updates, bool is_one_message, Publish publish) noexcept {
    if (event_ends_ == EventEnds::kEachMessage) [[unlikely]]
      updates = end_messages(updates, is_one_message);
    const PublishResult result = publish(updates);
    if (event_ends_ != EventEnds::kUndeclared || updates.empty()) [[likely]]
      return result;
    return is_declaration_needed(updates) && result == PublishResult::kAccepted ? report_missing_declaration() : result;
  }

 private:
  static constexpr std::size_t kInitialCapacity = 4096;

  // A program can take its definitions, statuses and refreshes from the make_ functions, and build the rest itself.
  [[nodiscard]] static bool ends_market_event(const Update& update) noexcept {
    using enum UpdateKind;
    return (update.flags & (kEndOfEventFlag | kRefreshFlag)) == kEndOfEventFlag && update.kind != kDefinition &&
           update.kind != kStatus && update.kind != kTradeSummary && update.kind != kInvalidation &&
           update.kind != kFeedGap;
  }

  [[nodiscard]] bool is_declaration_needed(std::span<const Update> updates) noexcept {
    if (std::ranges::any_of(updates, ends_market_event)) event_ends_ = EventEnds::kFlagged;
    return event_ends_ == EventEnds::kUndeclared && detail::has_continuing_flags(updates.back());
  }

  [[gnu::cold]] PublishResult report_missing_declaration() noexcept {
    if (!std::exchange(is_error_logged_, true))
      get_logger()->error("readers are stale: {}", describe_result(PublishResult::kUndeclaredEventEnds));
    return PublishResult::kUndeclaredEventEnds;
  }

  // The result is valid until the next call.
  std::span<const Update> end_messages(std::span<const Update> updates, bool is_one_message) noexcept {
    copies_.assign(updates.begin(), updates.end());
    for (Update& update : std::span(copies_).last(is_one_message && !updates.empty() ? 1 : updates.size())) {
      if (detail::has_continuing_flags(update)) update.flags |= kEndOfEventFlag;
    }
    return copies_;
  }

  EventEnds event_ends_ = EventEnds::kUndeclared;
  bool is_error_logged_ = false;
  std::vector<Update> copies_;
};

}  // namespace furlong
