#include "feed/files/instrument_id_map.hpp"

namespace furlong {

bool InstrumentIdMap::map_entries(std::span<Update> entries) {
  for (Update& entry : entries) {
    if (entry.kind == kSnapshotBeginMarker) *this = InstrumentIdMap(max_instruments_);
    const std::uint32_t id = entry.instrument_id;
    if (id < identity_count_ || is_marker(entry.kind) || entry.kind == UpdateKind::kFeedGap) continue;
    if ((id >= output_ids_.size() || output_ids_[id] == kNoId) && !assign_id(id)) return false;
    entry.instrument_id = output_ids_[id];
  }
  return true;
}

bool InstrumentIdMap::assign_id(std::uint32_t input_id) {
  while (is_assigned(first_free_id_)) ++first_free_id_;
  const std::uint32_t output_id = input_id < max_instruments_ && !is_assigned(input_id) ? input_id : first_free_id_;
  if (output_id == max_instruments_) return false;
  if (input_id >= output_ids_.size()) output_ids_.resize(input_id + 1, kNoId);
  if (output_id >= is_assigned_.size()) is_assigned_.resize(output_id + 1);
  output_ids_[input_id] = output_id;
  is_assigned_[output_id] = true;
  while (identity_count_ < output_ids_.size() && output_ids_[identity_count_] == identity_count_) ++identity_count_;
  return true;
}

}  // namespace furlong
