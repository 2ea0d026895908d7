#include "feed/files/dbn_event_assembler.hpp"

#include "feed/trace.hpp"
#include "furlong/instrument_state.hpp"

namespace furlong {

void DbnEventAssembler::begin_record(const Record& record) {
  if (record.instrument_id >= instruments_.size()) instruments_.resize(record.instrument_id + 1);
  Instrument& instrument = instruments_[record.instrument_id];
  Record& newest = instrument.newest_record;
  const bool is_later_event = !instrument.awaits_last_flag && record.receive_time_ns > newest.receive_time_ns &&
                              record.event_time_ns != newest.event_time_ns;
  if (is_later_event || exceeds_limits(instrument, record.receive_time_ns)) close_event(instrument, Role::kLast);
  if (!instrument.is_open || record.receive_time_ns >= newest.receive_time_ns) newest = record;
  record_ = record;
  is_inside_record_ = true;
}

void DbnEventAssembler::end_record(RecordEnd end) {
  is_inside_record_ = false;
  Instrument& instrument = instruments_[record_.instrument_id];
  if (end != RecordEnd::kUnmarked) instrument.awaits_last_flag = instrument.is_open && end == RecordEnd::kContinues;
  // In a live capture, one schema can be ahead of another.
  if (end == RecordEnd::kLast && record_.receive_time_ns == instrument.newest_record.receive_time_ns)
    close_event(instrument, Role::kLast);
}

void DbnEventAssembler::add_update(std::int64_t time_ns, const Update& update) {
  if (update.instrument_id >= instruments_.size()) instruments_.resize(update.instrument_id + 1);
  if (!is_inside_record_) return entries_.push_back({time_ns, update, Role::kSeparate});
  Instrument& instrument = instruments_[update.instrument_id];
  if (std::exchange(instrument.is_open, true)) {
    entries_[instrument.last_index - first_index_].role = Role::kContinuing;
  } else {
    instrument.first_time_ns = time_ns;
    instrument.first_index = get_end_index();
  }
  instrument.last_index = get_end_index();
  entries_.push_back({time_ns, update, Role::kUnknown});
}

bool DbnEventAssembler::has_foreign_event(std::uint32_t instrument_id, std::uint16_t publisher_id) const noexcept {
  return instrument_id < instruments_.size() && instruments_[instrument_id].is_open &&
         instruments_[instrument_id].newest_record.publisher_id != publisher_id;
}

void DbnEventAssembler::emit_ended_events(std::int64_t time_ns) {
  for (; !entries_.empty(); emit_first_entry()) {
    if (entries_.front().role != Role::kUnknown) continue;
    Instrument& instrument = instruments_[entries_.front().update.instrument_id];
    if (!exceeds_limits(instrument, time_ns)) return;
    close_event(instrument, Role::kLast);
  }
}

void DbnEventAssembler::emit_all_events(bool is_cut) {
  is_inside_record_ = false;
  for (; !entries_.empty(); emit_first_entry()) {
    if (entries_.front().role == Role::kUnknown)
      close_event(instruments_[entries_.front().update.instrument_id], is_cut ? Role::kCut : Role::kLast);
  }
}

bool DbnEventAssembler::exceeds_limits(const Instrument& instrument, std::int64_t time_ns) const noexcept {
  return compute_scheduled_time_ns(time_ns, instrument.first_time_ns) > kMaxEventDurationNs ||
         get_end_index() - instrument.first_index > kMaxLookaheadCount;
}

void DbnEventAssembler::close_event(Instrument& instrument, Role last_role) noexcept {
  if (std::exchange(instrument.is_open, false)) entries_[instrument.last_index - first_index_].role = last_role;
  instrument.awaits_last_flag = false;
}

void DbnEventAssembler::emit_first_entry() {
  auto [time_ns, update, role] = entries_.front();
  entries_.pop_front();
  ++first_index_;
  std::vector<Update>& held_updates = instruments_[update.instrument_id].held_updates;
  if (role == Role::kContinuing || role == Role::kCut || (role == Role::kSeparate && !held_updates.empty())) {
    held_updates.push_back(update);
    if (role != Role::kCut) return;
    update = make_invalidation(update.instrument_id, update.source_time_ns, kAllFieldsValid);
  }
  for (Update& held_update : held_updates) {
    continue_event(held_update);
    emit_(time_ns, held_update);
  }
  held_updates.clear();
  end_event(update);
  emit_(time_ns, update);
}

}  // namespace furlong
