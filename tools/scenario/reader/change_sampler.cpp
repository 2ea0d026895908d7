#include "scenario/reader/change_sampler.hpp"

#include <utility>

#include "scenario/records/digest.hpp"

namespace furlong::scenario {
namespace {

constexpr std::int64_t kSampleIntervalNs = 100 * kMicrosecondNs;

ChangeRecord make_empty_record(std::uint32_t handle_index) {
  return {.state_hash = hash_state(handle_index, {}, 0), .handle_index = handle_index};
}

}  // namespace

bool ChangeSampler::add_change(const InstrumentState& state, const Change& change, std::uint64_t sequence,
                               std::int64_t now_ns, std::uint64_t book_hash) {
  reserve(change.instrument.index + 1);
  ChangeRecord& record = instruments_[change.instrument.index];
  record.sequence = sequence;
  record.last_sequence = change.sequence;
  record.state_hash = hash_state(record.handle_index, state, state.valid_fields) + book_hash;
  record.valid_fields = state.valid_fields;
  if (change.first_sequence > restart_sequence_) {
    if (record.update_count == 0) record.first_sequence = change.first_sequence;
    record.update_count += change.update_count;
    if (!change.includes_snapshot && previous_first_sequence_ >= change.first_sequence) record.was_overtaken = 1;
    // A repeated change, which has every kind, was queued before the updates that it merged since.
    if (!change.has_kind(UpdateKind::kFeedGap)) previous_first_sequence_ = change.first_sequence;
  }
  if (now_ns < next_sample_ns_) return false;
  next_sample_ns_ = now_ns + kSampleIntervalNs;
  records_.append(record);
  return true;
}

void ChangeSampler::restart_counts(std::uint64_t sequence, bool is_feed_gap) {
  restart_sequence_ = previous_first_sequence_ = sequence;
  for (ChangeRecord& record : instruments_) {
    record.update_count = 0;
    if (is_feed_gap) record = make_empty_record(record.handle_index);
  }
}

void ChangeSampler::reserve(std::uint32_t handle_count) {
  while (instruments_.size() < handle_count) instruments_.push_back(make_empty_record(instruments_.size()));
}

void ChangeSampler::append_all(std::uint64_t sequence) {
  for (ChangeRecord& record : instruments_) {
    record.sequence = sequence;
    records_.append(record);
  }
}

}  // namespace furlong::scenario
