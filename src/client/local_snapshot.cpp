#include "client/local_snapshot.hpp"

#include "client/event_scan.hpp"
#include "core/spin.hpp"

namespace furlong {
namespace {

constexpr std::uint32_t kNone = InstrumentTable::kNone;
constexpr std::uint32_t kPrefetchDistance = 48;  // More than a page, which also hides the TLB miss.
constexpr std::uint32_t kReplayPrefetchDistance = 16;
// Each symbol that moves to another id in the replay costs a scan of the copy. After this many, a new copy is faster.
constexpr std::uint32_t kMaxMoveCount = 256;

bool has_same_content(InstrumentState left, const InstrumentState& right) noexcept {
  left.sequence = right.sequence;
  return left == right && left.user_kinds == 0 && left.book_depth == 0;  // Their values are not compared.
}

}  // namespace

void LocalSnapshot::reserve(std::uint32_t max_instruments) {
  const std::size_t capacity = table_.is_filtered() ? table_.get_instruments().size() : max_instruments;
  is_changed_.resize(std::max(capacity, is_changed_.size()));
  changed_.reserve(capacity);
  copy_.reserve(max_instruments, capacity);
  // While a new host still receives its table. Page faults inside a large snapshot can outlast the ring, which fails
  // it.
  if (!table_.is_filtered() && capacity > InstrumentTable::kDefaultCapacity) copy_.populate_rows();
  subscribed_ids_.reset();
}

std::optional<StreamState> LocalSnapshot::take(const SegmentView& view, const StreamState& previous,
                                               bool accepts_lower_epoch) noexcept {
  view_ = &view;
  previous_ = previous;
  accepts_lower_epoch_ = accepts_lower_epoch;
  std::optional<StreamState> state = view.copy_table(*this);
  if (!state || !replay_open_event(*state) || subscribed_ids_.has_unread_entry() ||
      (is_same_epoch_ && state->next_sequence < previous.next_sequence))
    return std::nullopt;
  subscribed_ids_.finish_copy();
  install_copy();
  collect_changes(*state);
  return state;
}

bool LocalSnapshot::begin(const StreamState& checkpoint) noexcept {
  if (checkpoint.epoch < previous_.epoch && !accepts_lower_epoch_) return false;
  is_same_epoch_ = checkpoint.epoch == previous_.epoch;
  // A host that had a differing copy from a mirror installs other content under the same sequences.
  is_same_table_ = is_same_epoch_ && checkpoint.install_ring_position == previous_.install_ring_position;
  entry_count_ = checkpoint.instrument_count;
  move_count_ = 0;
  position_offset_ = checkpoint.ring_position - checkpoint.next_sequence;
  is_replay_start_ = true;
  used_id_count_ = checkpoint.instrument_count;
  if (table_.is_filtered()) {
    table_.prefetch_instruments();
    subscribed_ids_.begin_copy(*view_, checkpoint, previous_);
  }
  copy_.clear(view_->get_geometry().user_kind_count, view_->get_geometry().book_depth);
  return true;
}

inline bool LocalSnapshot::needs_entry(std::uint32_t instrument_id) noexcept {
  return !table_.is_filtered() || subscribed_ids_.is_subscribed(instrument_id);
}

void LocalSnapshot::on_entry(std::uint32_t instrument_id, const InstrumentState& entry) noexcept {
  if (entry.is_defined == 0) {
    if (detail::get_missed_fields(entry) == 0) --used_id_count_;
    return;
  }
  const std::uint32_t row_index = copy_.add_row(instrument_id, entry);
  if (entry.user_kinds != 0) view_->copy_user_values(instrument_id, entry, copy_.get_user_values(), row_index);
}

void LocalSnapshot::on_book(std::uint32_t instrument_id, std::span<const BookLevel> row) noexcept {
  if (const auto row_index = copy_.find_row(instrument_id))
    copy_.get_user_values().get_books().set_row(*row_index, row);
}

// The replay has every definition since the checkpoint, so an id's last one decides its symbol and its fingerprint.
bool LocalSnapshot::on_update(const Record& record, const detail::FeedGapMark& feed_gap) noexcept {
  if (std::exchange(is_replay_start_, false) && should_copy_again(record)) return false;
  const Update& update = record.update;
  const auto later = view_->get_lap(record.sequence + position_offset_ + kReplayPrefetchDistance).peek_header(0);
  copy_.prefetch_row(later.instrument_id, later.kind);
  std::optional<std::uint32_t> row_index = copy_.find_row(update.instrument_id);
  if (update.kind == UpdateKind::kDefinition) {
    if (table_.is_filtered()) table_.get_fingerprints().record_symbol(update.instrument_id, update.symbol);
    if (!table_.is_filtered() || table_.follows_symbol(update.symbol)) {
      if (moves_symbol(update)) {
        if (++move_count_ > kMaxMoveCount) return false;
        copy_.remove_symbol(update.symbol, record.sequence);
      }
      if (!row_index) row_index = copy_.add_row(update.instrument_id, {});
    }
  }
  if (!row_index) return true;
  copy_.get_user_values().replay_update(*row_index, copy_.get_rows()[*row_index].state, update, record.sequence,
                                        feed_gap);
  return true;
}

// The cursor can be inside a feed event. If its end is written, the snapshot includes it.
bool LocalSnapshot::replay_open_event(StreamState& state) noexcept {
  if (state.open_event_sequence == 0) return true;
  const EventScan scan =
      scan_event(*view_, state.ring_position, state.ring_position + detail::PollBatch::kMaxEventSize);
  is_replay_start_ = false;
  for (Record record; scan.result == EventScan::Result::kEnded && state.ring_position < scan.position;
       state.advance(record)) {
    if (!view_->read_record(state.ring_position, record)) return false;
    if (has_instrument(record.update) &&
        (record.update.instrument_id >= table_.get_id_count() || !on_update(record, state.feed_gap)))
      return false;
  }
  return true;
}

void LocalSnapshot::install_copy() noexcept {
  table_.unbind_all();
  common_fields_ = detail::kRequiredFields;
  lost_fields_ = 0;
  std::uint32_t next_handle = 0;
  const std::span<const TableCopy::Row> rows = copy_.get_rows();
  for (std::uint32_t row_index = 0; row_index < rows.size(); ++row_index) {
    const InstrumentState& entry = rows[row_index].state;
    if (entry.is_defined == 0) continue;
    // Handles are usually in the order of ids, which saves the hash lookup.
    const bool is_next = next_handle < table_.get_instrument_count() &&
                         table_.get_instruments()[next_handle].symbol == entry.symbol &&
                         table_.is_followed(next_handle);
    if (!is_next && row_index + kPrefetchDistance < rows.size())
      table_.prefetch_symbol(rows[row_index + kPrefetchDistance].state.symbol);
    const std::uint32_t handle = is_next ? next_handle : table_.resolve_symbol(entry.symbol);
    if (handle == kNone) continue;
    next_handle = handle + 1;

    InstrumentState& state = table_.get_instruments()[handle].state;
    table_.bind(handle, rows[row_index].instrument_id);
    // Another epoch can continue the numbering, and a halt that ended in the gap leaves no other trace than the
    // sequence.
    const bool is_different =
        (is_same_epoch_ && state.sequence != entry.sequence) || (!is_same_table_ && !has_same_content(state, entry));
    mark_changed(handle, std::max(is_different, entry.sequence >= previous_.next_sequence));  // Without a branch.
    if (state.is_defined == 0) mark_changed(handle);
    common_fields_ &= entry.valid_fields;
    lost_fields_ |= (state.is_defined != 0 ? detail::get_valid_fields(state, previous_.feed_gap) : kVolumeValid) &
                    ~entry.valid_fields;
    state = entry;
    table_.get_user_values().copy_row(handle, entry, copy_.get_user_values(), row_index);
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

inline void LocalSnapshot::mark_changed(std::uint32_t handle, bool is_changed) noexcept {
  if (handle >= is_changed_.size()) [[unlikely]]
    is_changed_.resize(2 * std::size_t{handle} + 1);
  is_changed_[handle] |= static_cast<std::uint8_t>(is_changed);
}

void LocalSnapshot::collect_changes(const StreamState& state) noexcept {
  // A feed gap changes the validity of every instrument without touching its entry.
  const bool has_feed_gap = is_same_epoch_ ? state.feed_gap.sequence >= previous_.next_sequence
                                           : state.feed_gap.sequence != 0 || previous_.feed_gap.sequence != 0;
  const bool is_all_changed = has_feed_gap || is_updates_only_;
  const auto instruments = table_.get_instruments();
  is_changed_.resize(std::max(instruments.size(), is_changed_.size()));
  changed_.resize(instruments.size());
  std::size_t changed_count = 0;
  for (std::uint32_t handle = 0; handle < instruments.size(); ++handle) {
    std::size_t is_changed = std::exchange(is_changed_[handle], 0);
    if (table_.get_id(handle) != kNone) {
      is_changed |= static_cast<std::size_t>(is_all_changed);
    } else if (table_.is_followed(handle) && instruments[handle].state.is_defined != 0) {
      instruments[handle].state = {};
      is_changed = 1;
    }
    changed_[changed_count] = {handle};  // Without a branch, which would be unpredictable.
    changed_count += is_changed;
  }
  changed_.resize(changed_count);
}

}  // namespace furlong
