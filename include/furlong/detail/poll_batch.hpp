#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <type_traits>
#include <utility>

#include "furlong/detail/apply_update.hpp"
#include "furlong/detail/feed_event.hpp"
#include "furlong/detail/user_values.hpp"
#include "furlong/events.hpp"

// The interface between the compiled part of the subscriber, which validates slots, and the inline part, which calls
// the handler. Not part of the public API.
namespace furlong::detail {

enum class PollStep : std::uint8_t {
  kDone,
  kUpdates,
  kEventEnd,
  kChange,
  kGap,
  kSnapshot,
  kStatus,
  kPastUpdate,
  // Only with several partitions, where the first two take the place of kStatus.
  kPartitionStatus,
  kCombinedStatus,
  kNextPartition,  // Precedes the poll of each partition, if Subscriber::reports_next_partition_ is set.
};

// What remains of a call of poll_pending.
struct PendingWork {
  std::int64_t fresh_until_ns = 0;  // A record with this deadline was written after the call.
  std::uint64_t recovery_count = 0;
  std::uint64_t poll_count = 0;
  std::uint64_t ring_position = 0;
  bool is_read = false;          // Every record from before the call.
  std::size_t change_count = 0;  // Of the changes that were queued by then.
};

// Without these, nothing of an instrument is fresh.
inline constexpr std::uint8_t kRequiredFields = kDefinitionValid | kStatusValid;

// Converts an origin time to the time until which it is fresh. While nothing can be fresh, the mask is 0 and the offset
// is kNeverFreshNs.
struct DeadlineRule {
  std::uint64_t origin_mask = 0;
  std::uint64_t offset_ns = static_cast<std::uint64_t>(kNeverFreshNs);

  [[nodiscard]] std::int64_t get_deadline(std::int64_t origin_time_ns) const noexcept {
    return static_cast<std::int64_t>((static_cast<std::uint64_t>(origin_time_ns) & origin_mask) + offset_ns);
  }
  // The rule that gives the earlier deadline of the two. Both are for one epoch.
  [[nodiscard]] DeadlineRule intersect(const DeadlineRule& other) const noexcept {
    if (origin_mask == 0 || other.origin_mask == 0) return {};
    return static_cast<std::int64_t>(offset_ns - other.offset_ns) < 0 ? *this : other;
  }
  friend bool operator==(const DeadlineRule&, const DeadlineRule&) = default;
};

// A validated private copy of a slot. Until it is delivered in a span, is_event_end is set only where the update itself
// does not show the end, because the rest of its event is not subscribed.
using PendingUpdate = DeliveredUpdate;

// Completes the copy of a slot.
inline void set_instrument(PendingUpdate& pending, std::uint32_t handle) noexcept {
  pending.instrument = {handle};
  pending.is_event_end = false;
}
[[nodiscard]] inline bool ends_event(const PendingUpdate& pending) noexcept {
  return !continues_event(pending.update) || pending.is_event_end;
}

struct alignas(64) SubscribedInstrument {
  InstrumentState state;
  Symbol symbol{};  // Unlike state.symbol, it is set while the symbol has no definition.
};
static_assert(sizeof(SubscribedInstrument) == 128);

// A bit for each handle, set if its instrument lacks one of kRequiredFields.
struct InvalidHandles {
  std::uint64_t* words = nullptr;

  [[nodiscard]] bool contains(std::uint32_t handle) const noexcept {
    return (words[handle / 64] >> (handle % 64) & 1U) != 0;
  }
  void update(std::uint32_t handle, const InstrumentState& state, const FeedGapMark& gap) const noexcept {
    const bool is_invalid = (get_valid_fields(state, gap) & kRequiredFields) != kRequiredFields;
    words[handle / 64] &= ~(std::uint64_t{1} << (handle % 64));
    words[handle / 64] |= std::uint64_t{is_invalid} << (handle % 64);
  }
};

// True for the kinds of update that can change one of kRequiredFields.
[[nodiscard]] inline bool changes_required_fields(UpdateKind kind) noexcept {
  if (kind <= UpdateKind::kTrade) [[likely]]
    return false;
  return kind == UpdateKind::kStatus || kind == UpdateKind::kDefinition || kind == UpdateKind::kInvalidation;
}

// Invariant: whenever the program runs, the states that it can query include every subscribed update of a feed event or
// none, except for the one event from open_event_sequence on, whose instruments are not fresh.
struct PollBatch {
  static constexpr std::uint32_t kMaxUpdateCount = 64;  // Of one read.
  static constexpr std::ptrdiff_t kMaxSpanSize = 64;
  static constexpr std::uint32_t kCapacity = 6 * kMaxUpdateCount;
  // A read goes up to this many records further, to the end of an event.
  static constexpr std::uint32_t kMaxEventSize = 1024;
  static constexpr std::uint64_t kNoOpenEvent = ~std::uint64_t{0};

  SubscribedInstrument* instruments = nullptr;  // Indexed by handle.
  UserValueTable* user_values =
      nullptr;  // The same. Null if the stream has neither user-defined kinds nor books, or after a failed snapshot.
  // A bit for each handle, or null for all. The state of a handle without its bit is undefined.
  const std::uint64_t* followed_words = nullptr;
  std::uint32_t instrument_count = 0;
  // Indexes into `updates`.
  std::uint32_t applied_count = 0;    // The instruments' states include the updates below it.
  std::uint32_t delivered_count = 0;  // So does fresh_until_ns.
  std::uint32_t visible_count = 0;  // So do `sequence` and queries: the delivered updates and the rest of their event.
  std::uint32_t end_update_index = 0;  // Of the updates that a kUpdates step delivers.
  std::uint32_t update_count = 0;
  std::uint32_t partition = 0;
  // If it is set, the program gets these copies of a kUpdates step's updates, which have the program's handles.
  const DeliveredUpdate* translated_updates = nullptr;
  Status status = Status::kStale;
  std::uint8_t sharing_count = 1;  // The partitions that share the subscriber's thread, and so a poll's time.
  bool is_conflating = false;
  bool is_updates_only = false;
  bool has_states = true;  // With is_updates_only, only statuses are exact from the first update after a snapshot.
  bool is_real_time = true;
  bool is_polling = false;
  bool is_delivering_change = false;  // From a kChange step until its callback has ended.
  bool takes_all_changes = false;     // Set in a change's callback: this poll's changes have no time limit.
  bool is_event_end_due = false;      // An event has ended, and on_event_end has not been called yet.
  Epoch epoch;
  std::uint64_t sequence = 0;
  std::uint64_t open_event_sequence = kNoOpenEvent;  // The first of an event that the states include in part.
  std::int64_t fresh_until_ns = kNeverFreshNs;
  std::int64_t max_age_ns = 0;
  FeedGapMark feed_gap;
  ClockFunction clock = &get_time_ns;
  bool is_all_valid = false;                      // Every defined instrument has kRequiredFields.
  InvalidHandles invalid_handles;                 // Empty while is_all_valid. Not maintained with is_conflating.
  const PendingUpdate* current_update = nullptr;  // Of the last callback, until delivered_count includes it.
  DeadlineRule deadline_rule;                     // For `updates`.
  Gap gap;
  Snapshot snapshot;
  Change change;
  InstrumentState changed_state;
  Update past_update;  // One from before the first snapshot.
  Delivery past_delivery;
  std::array<PendingUpdate, kCapacity + kMaxEventSize> updates{};

  // Precedes every use of delivered_count, `sequence` and fresh_until_ns.
  void advance_position() noexcept {
    if (current_update == nullptr) return;
    delivered_count = static_cast<std::uint32_t>(current_update - updates.data()) + 1;
    fresh_until_ns = deadline_rule.get_deadline(current_update->origin_time_ns);
    current_update = nullptr;
    if (delivered_count > visible_count) make_visible(find_event_end(delivered_count));
  }
  // The index after the last update of the event that includes updates[count - 1].
  [[nodiscard]] std::uint32_t find_event_end(std::uint32_t count) const noexcept {
    while (count != update_count && !ends_event(updates[count - 1])) ++count;
    return count;
  }
  // Lets a kUpdates step that is fresh reach the end of its last event. The step's first deadline, whose expiry is
  // reported, then covers the added updates.
  void extend_step_to_event_end() noexcept {
    const std::uint32_t end_index = find_event_end(end_update_index);
    if (end_index == end_update_index) [[likely]]
      return;
    const std::int64_t origin_time_ns = updates[delivered_count].origin_time_ns;
    if (clock() <= deadline_rule.get_deadline(origin_time_ns) &&
        std::all_of(updates.data() + end_update_index, updates.data() + end_index,
                    [&](const PendingUpdate& pending) { return pending.origin_time_ns >= origin_time_ns; })) {
      end_update_index = end_index;
    }
  }
  void make_visible(std::uint32_t count) noexcept {
    visible_count = count;
    sequence = updates[count - 1].sequence;
  }
  // Whether the update or the state with last_sequence is, or includes, a part of an event that has not ended.
  [[nodiscard]] bool is_in_open_event(std::uint64_t last_sequence) const noexcept {
    return last_sequence >= open_event_sequence;
  }
  [[nodiscard]] bool has_open_event() const noexcept { return open_event_sequence != kNoOpenEvent; }
  // The states include a part of the event that starts at first_sequence, unless that is 0.
  void open_event(std::uint64_t first_sequence) noexcept {
    if (first_sequence != 0 && first_sequence < open_event_sequence) open_event_sequence = first_sequence;
  }
  // Precedes every use of the instruments' states, and every change of feed_gap or user_values.
  void apply_delivered_updates() noexcept {
    advance_position();
    if (applied_count != visible_count) advance_states();
  }
  // Whether the instrument lacks one of kRequiredFields after the event of `pending`, which is current_update. So it
  // does if that event is open, or defines it only later: until then its id may be another symbol's.
  [[nodiscard]] bool is_invalid_after(const PendingUpdate& pending) noexcept {
    const std::uint32_t handle = pending.instrument.index;
    if (changes_required_fields(pending.update.kind) || !ends_event(pending)) [[unlikely]] {
      apply_delivered_updates();
      invalid_handles.update(handle, instruments[handle].state, feed_gap);
    }
    return invalid_handles.contains(handle) || is_in_open_event(pending.sequence) ||
           (!ends_event(pending) && is_defined_later(handle));
  }
  // False if invalid_handles alone gives is_invalid_after for each undelivered update.
  [[nodiscard]] bool can_validity_change() const noexcept {
    return has_open_event() ||
           std::any_of(updates.data() + delivered_count, updates.data() + update_count,
                       [](const PendingUpdate& pending) { return changes_required_fields(pending.update.kind); });
  }
  // The end of the whole events from `begin` on that have its validity, and in a backtest its time, and that change no
  // validity. `begin` if there is no such event. With is_uniform, every event qualifies.
  [[nodiscard]] PendingUpdate* find_uniform_end(PendingUpdate* begin, PendingUpdate* end,
                                                bool is_uniform) const noexcept {
    if (is_uniform) {
      while (end != begin && !end[-1].is_event_end) --end;
      return end;
    }
    PendingUpdate* uniform_end = begin;
    const bool is_invalid = invalid_handles.contains(begin->instrument.index);
    for (PendingUpdate* pending = begin; pending != end; ++pending) {
      if (changes_required_fields(pending->update.kind) || is_in_open_event(pending->sequence) ||
          invalid_handles.contains(pending->instrument.index) != is_invalid ||
          (!is_real_time && pending->origin_time_ns != begin->origin_time_ns)) {
        break;
      }
      if (pending->is_event_end) uniform_end = pending + 1;
    }
    return uniform_end;
  }
  // Marks the next span of the updates from `begin` to step_end as delivered. Returns its end, and whether it can be
  // fresh: it then ends an event, and all of its instruments are valid.
  [[nodiscard]] std::pair<PendingUpdate*, bool> take_span(PendingUpdate* begin, PendingUpdate* step_end,
                                                          bool is_uniform) noexcept {
    PendingUpdate* const limit = begin + std::min(step_end - begin, kMaxSpanSize);
    PendingUpdate* end = find_uniform_end(begin, limit, is_uniform);
    if (end != begin) [[likely]] {
      current_update = end - 1;
      return {end, is_uniform || !is_invalid_after(end[-1])};
    }
    bool is_valid = true;
    for (; end == begin || (end != limit && !end[-1].is_event_end); ++end) {
      current_update = end;
      if (!is_all_valid || has_open_event()) is_valid &= !is_invalid_after(*end);
    }
    return {end, is_valid && end[-1].is_event_end};
  }

 private:
  [[nodiscard]] bool is_defined_later(std::uint32_t handle) const noexcept {
    return std::any_of(updates.data() + delivered_count, updates.data() + visible_count,
                       [&](const PendingUpdate& later) {
                         return later.update.kind == UpdateKind::kDefinition && later.instrument.index == handle;
                       });
  }
  [[gnu::noinline, gnu::flatten]] void advance_states() noexcept {
    // Local copies stay in registers across the stores.
    SubscribedInstrument* const table = instruments;
    const FeedGapMark gap_mark = feed_gap;
    const std::span<const PendingUpdate> delivered(updates.data() + applied_count, updates.data() + visible_count);
    applied_count = visible_count;
    if (is_updates_only) {
      has_states = false;
      for (const PendingUpdate& pending : delivered) {
        // With the summaries, a later snapshot notices every volume that it has lost. The sequence of an update of an
        // open event keeps its instrument's status from being fresh.
        if (changes_required_fields(pending.update.kind) || pending.update.kind == UpdateKind::kTradeSummary ||
            is_in_open_event(pending.sequence)) [[unlikely]]
          apply_update(table[pending.instrument.index].state, pending.update, pending.sequence, gap_mark);
      }
      return;
    }
    if (user_values != nullptr) return advance_states_and_values(delivered);
    for (const PendingUpdate& pending : delivered) {
      apply_update(table[pending.instrument.index].state, pending.update, pending.sequence, gap_mark);
    }
  }
  [[gnu::noinline, gnu::flatten]] void advance_states_and_values(std::span<const PendingUpdate> delivered) noexcept {
    for (const PendingUpdate& pending : delivered)
      user_values->get_books().prefetch_row(pending.instrument.index, pending.update.kind);
    for (const PendingUpdate& pending : delivered) {
      const std::uint32_t handle = pending.instrument.index;
      user_values->apply_update(handle, instruments[handle].state, pending.update, pending.sequence, feed_gap);
    }
  }
};

// Each partition has its own PollBatch, and its own handles in it.
struct HandleLocation {
  std::uint32_t partition = 0;
  std::uint32_t handle = 0;
};

// What the inline part needs of a subscriber with several partitions.
struct PartitionIndex {
  const HandleLocation* locations = nullptr;  // By the program's handle.
  std::uint32_t instrument_count = 0;
  Status status = Status::kStale;       // As last reported for all partitions together.
  PollBatch* const* batches = nullptr;  // By partition. An unsubscribed one has no instruments.
};

template <typename Handler>
concept HandlesUpdates = requires(Handler& handler, const Update& update, const Delivery& delivery) {
  handler.on_update(update, delivery);
};
template <typename Handler>
concept HandlesSpans = requires(Handler& handler, const UpdateSpan& span) {
  handler.on_updates(span);
};
template <typename Handler>
concept HandlesEventEnds = requires(Handler& handler) {
  handler.on_event_end();
};
template <typename Handler>
concept HandlesChanges = requires(Handler& handler, const InstrumentState& state, const Change& change) {
  handler.on_change(state, change);
};
template <typename Handler>
concept HandlesGaps = requires(Handler& handler, const Gap& gap) {
  handler.on_gap(gap);
};
template <typename Handler>
concept HandlesSnapshots = requires(Handler& handler, const Snapshot& snapshot) {
  handler.on_snapshot(snapshot);
};
template <typename Handler>
concept HandlesStatus = requires(Handler& handler, Status status) {
  handler.on_status(status);
};
template <typename Handler>
concept HandlesPartitionStatus = requires(Handler& handler, std::uint32_t partition, Status status) {
  handler.on_partition_status(partition, status);
};
template <typename Handler>
concept HandlesNextPartition = requires(Handler& handler, std::uint32_t partition) {
  handler.on_next_partition(partition);
};

[[nodiscard]] inline const char* describe_wrong_callback(bool is_conflating) noexcept {
  return is_conflating ? "the handler has on_update and no on_change, but conflate=true"
                       : "the handler has on_change and no on_update, but conflate=false";
}

// False for a handler without callbacks, and for one with a callback that its parameter types would exclude silently.
template <typename Handler>
consteval bool is_valid_handler() {
  using Type = std::remove_cvref_t<Handler>;
  constexpr bool kNamesUpdate = requires { &Type::on_update; };
  constexpr bool kNamesSpan = requires { &Type::on_updates; };
  constexpr bool kNamesEventEnd = requires { &Type::on_event_end; };
  constexpr bool kNamesChange = requires { &Type::on_change; };
  constexpr bool kNamesGap = requires { &Type::on_gap; };
  constexpr bool kNamesSnapshot = requires { &Type::on_snapshot; };
  constexpr bool kNamesStatus = requires { &Type::on_status; };
  constexpr bool kNamesPartitionStatus = requires { &Type::on_partition_status; };
  constexpr bool kHasCallback = HandlesUpdates<Handler> || HandlesChanges<Handler> || HandlesGaps<Handler> ||
                                HandlesSnapshots<Handler> || HandlesStatus<Handler> || HandlesEventEnds<Handler> ||
                                HandlesSpans<Handler> || HandlesPartitionStatus<Handler>;
  return kHasCallback && (HandlesUpdates<Handler> || !kNamesUpdate) && (HandlesChanges<Handler> || !kNamesChange) &&
         (HandlesGaps<Handler> || !kNamesGap) && (HandlesSnapshots<Handler> || !kNamesSnapshot) &&
         (HandlesStatus<Handler> || !kNamesStatus) && (HandlesEventEnds<Handler> || !kNamesEventEnd) &&
         (HandlesSpans<Handler> || !kNamesSpan) && (HandlesPartitionStatus<Handler> || !kNamesPartitionStatus);
}

}  // namespace furlong::detail
