#include "client/local_snapshot.hpp"

#include "core/spin.hpp"

namespace furlong {
namespace {

constexpr std::uint32_t kNone = InstrumentTable::kNone;
constexpr std::uint32_t kPrefetchDistance = 48;  // More than a page, which also hides the TLB miss.
constexpr std::uint32_t kReplayPrefetchDistance = 16;

bool has_same_content(InstrumentState left, const InstrumentState& right) noexcept {
  left.sequence = right.sequence;
  return left == right && left.user_kinds == 0;  // User values are not compared.
}

}  // namespace

void LocalSnapshot::reserve(std::uint32_t max_instruments) {
  const std::size_t capacity = table_.is_filtered() ? table_.get_instruments().size() : max_instruments;
  is_changed_.resize(std::max(capacity, is_changed_.size()));
  changed_.reserve(capacity);
  subscribed_ids_.reset();
}

std::optional<StreamState> LocalSnapshot::take(const SegmentView& view, const StreamState& previous,
                                               bool accepts_lower_epoch) noexcept {
  view_ = &view;
  previous_ = previous;
  accepts_lower_epoch_ = accepts_lower_epoch;
  const std::optional<StreamState> state = view.copy_table(*this);
  if (!state || (is_same_epoch_ && state->next_sequence < previous.next_sequence)) return std::nullopt;
  subscribed_ids_.finish_copy();
  collect_changes(*state);
  return state;
}

bool LocalSnapshot::begin(const StreamState& checkpoint) noexcept {
  if (checkpoint.epoch < previous_.epoch && !accepts_lower_epoch_) return false;
  is_same_epoch_ = checkpoint.epoch == previous_.epoch;
  // A host that had a differing copy from a mirror installs other content under the same sequences.
  is_same_table_ = is_same_epoch_ && checkpoint.install_ring_position == previous_.install_ring_position;
  entry_count_ = checkpoint.instrument_count;
  next_handle_ = 0;
  common_fields_ = detail::kRequiredFields;
  position_offset_ = checkpoint.ring_position - checkpoint.next_sequence;
  is_replay_start_ = true;
  used_id_count_ = checkpoint.instrument_count;
  if (table_.is_filtered()) {
    table_.prefetch_instruments();
    subscribed_ids_.begin_copy(*view_, checkpoint, previous_);
  }
  table_.unbind_all();
  return true;
}

inline bool LocalSnapshot::needs_entry(std::uint32_t instrument_id) const noexcept {
  if (table_.is_filtered()) return subscribed_ids_.is_subscribed(instrument_id);
  const std::uint32_t later_id = instrument_id + kPrefetchDistance;
  const auto instruments = table_.get_instruments();
  if (later_id < instruments.size()) {
    detail::prefetch_fields(instruments[later_id].state, UpdateKind::kDefinition, prefetch_for_write);
  } else if (later_id < entry_count_) {
    table_.prefetch_symbol(view_->peek_symbol(later_id));
  }
  return true;
}

void LocalSnapshot::on_entry(std::uint32_t instrument_id, const InstrumentState& entry) noexcept {
  if (entry.is_defined == 0) {
    if (detail::get_missed_fields(entry) == 0) --used_id_count_;
    return;
  }
  // Handles are usually in the order of ids, which saves the hash lookup.
  const auto instruments = table_.get_instruments();
  const bool is_next = next_handle_ < instruments.size() && instruments[next_handle_].symbol == entry.symbol &&
                       table_.is_followed(next_handle_);
  const std::uint32_t handle = is_next ? next_handle_ : table_.resolve_symbol(entry.symbol);
  if (handle == kNone) return;
  next_handle_ = handle + 1;

  InstrumentState& state = table_.get_instruments()[handle].state;
  table_.bind(handle, instrument_id);
  if (table_.is_filtered()) subscribed_ids_.record_entry(instrument_id, entry.symbol);
  // This attempt can fail after it has overwritten `state`, and the next one can find another epoch. That one continues
  // the numbering, and a halt that ended in the gap leaves no other trace than the sequence.
  const bool is_different =
      (is_same_epoch_ && state.sequence != entry.sequence) || (!is_same_table_ && !has_same_content(state, entry));
  mark_changed(handle, std::max(is_different, entry.sequence >= previous_.next_sequence));  // Without a branch.
  if (state.is_defined == 0) mark_changed(handle);
  common_fields_ &= entry.valid_fields;
  state = entry;
  if (entry.user_kinds != 0) view_->copy_user_values(instrument_id, entry, table_.get_user_values(), handle);
}

bool LocalSnapshot::on_update(const Record& record, const detail::FeedGapMark& feed_gap) noexcept {
  if (std::exchange(is_replay_start_, false) && should_copy_again(record)) return false;
  const Update& update = record.update;
  prefetch_later_state(record.sequence);
  const bool is_identity = update.instrument_id < table_.get_identity_count();
  std::uint32_t handle = is_identity ? update.instrument_id : table_.get_handle(update.instrument_id);
  if (handle != kNone) table_.get_user_values().apply_update(handle, update);
  if (handle != kNone && table_.get_instruments()[handle].state.sequence >= record.sequence) return true;
  if (update.kind == UpdateKind::kDefinition) {
    if ((handle == kNone && is_superseded(record)) || !table_.accept_definition(update)) return false;
    handle = table_.get_handle(update.instrument_id);
  }
  if (handle == kNone) return true;
  if (detail::may_invalidate_instrument(update)) common_fields_ = 0;
  detail::apply_update(table_.get_instruments()[handle].state, update, record.sequence, feed_gap);
  mark_changed(handle);
  return true;
}

inline void LocalSnapshot::prefetch_later_state(std::uint64_t sequence) const noexcept {
  const Slot::Header later = view_->get_lap(sequence + position_offset_ + kReplayPrefetchDistance).peek_header(0);
  if (later.instrument_id < table_.get_identity_count()) {
    detail::prefetch_fields(table_.get_instruments()[later.instrument_id].state, later.kind, prefetch_for_write);
  }
}

// A subscriber that was descheduled during the copy would replay far more records than a new copy has entries. Only
// every second attempt is abandoned, so that no rate of updates can prevent a snapshot.
bool LocalSnapshot::should_copy_again(const Record& first_record) noexcept {
  constexpr std::uint64_t kMinRecordCount = 65'536;
  const std::uint64_t record_count = view_->load_cursor() - (first_record.sequence + position_offset_);
  was_abandoned_ = !was_abandoned_ && record_count > kMinRecordCount + 4 * std::uint64_t{entry_count_};
  return was_abandoned_;
}

// True for the definition of a subscribed symbol whose entry has since been given another one. It may be a refresh, and
// binding it would replace the symbol's last known state with an empty one.
bool LocalSnapshot::is_superseded(const Record& definition) const noexcept {
  const Update& update = definition.update;
  if (update.instrument_id >= entry_count_ || !table_.follows_symbol(update.symbol)) return false;
  InstrumentState entry;
  return !view_->read_entry(update.instrument_id, entry) ||
         (entry.sequence > definition.sequence && entry.symbol != update.symbol);
}

inline void LocalSnapshot::mark_changed(std::uint32_t handle, bool is_changed) noexcept {
  if (handle >= is_changed_.size()) [[unlikely]]
    is_changed_.resize(2 * std::size_t{handle} + 1);
  is_changed_[handle] |= static_cast<std::uint8_t>(is_changed);
}

void LocalSnapshot::collect_changes(const StreamState& state) noexcept {
  // A feed gap changes the validity of every instrument without touching its entry.
  const bool is_all_changed = is_same_epoch_ ? state.feed_gap.sequence >= previous_.next_sequence
                                             : state.feed_gap.sequence != 0 || previous_.feed_gap.sequence != 0;
  const auto instruments = table_.get_instruments();
  is_changed_.resize(std::max(instruments.size(), is_changed_.size()));
  changed_.resize(instruments.size());
  std::size_t changed_count = 0;
  for (std::uint32_t handle = 0; handle < instruments.size(); ++handle) {
    std::size_t is_changed = std::exchange(is_changed_[handle], 0);
    if (table_.get_id(handle) != kNone) {
      is_changed |= static_cast<std::size_t>(is_all_changed);
    } else if (instruments[handle].state.is_defined != 0) {
      instruments[handle].state = {};
      is_changed = 1;
    } else if (!table_.is_followed(handle)) {
      is_changed = 0;  // It was removed after a failed attempt.
    }
    changed_[changed_count] = {handle};  // Without a branch, which would be unpredictable.
    changed_count += is_changed;
  }
  changed_.resize(changed_count);
}

}  // namespace furlong
