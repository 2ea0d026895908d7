#include "simulation/feed_model.hpp"

#include <utility>

namespace furlong::simulation {

void FeedModel::start_session(std::int64_t session_start_ns) {
  has_reused_session_ = has_reused_session_ || session_start_ns == get_run().get_session_start_ns();
  const FeedRun& previous = get_run();
  run_index_ = add_run(session_start_ns);
  // Only its later feed times tell a restart from a retransmission (journal/simulation-exemptions.md).
  if (session_start_ns == previous.get_session_start_ns()) get_run().follow_run(previous, get_clock_ns());
}

std::uint32_t FeedModel::add_run(std::int64_t session_start_ns, std::int64_t clock_lead_ns) {
  clock_leads_ns_.push_back(clock_lead_ns);
  runs_.emplace_back(random_, max_instruments_, kinds_, get_run_count(), session_start_ns);
  return get_run_count() - 1;
}

std::vector<Cursor> FeedModel::find_cursors(FeedPosition position) const {
  // The state after a reset has no session, and every private session numbers the one run of its feed.
  const bool is_any_session = position == FeedPosition{} || kinds_.contains(FaultKind::kUnsequencedFeed);
  if (const auto offset = private_offsets_.find(position.session_id); offset != private_offsets_.end())
    position.next_sequence += offset->second;
  std::vector<Cursor> cursors;
  for (std::uint32_t run_index = 0; run_index < get_run_count(); ++run_index) {
    const FeedRun& run = runs_[run_index];
    if (!is_any_session && position.session_id != static_cast<std::uint64_t>(run.get_session_start_ns())) continue;
    if (const std::optional<std::uint64_t> index = run.find_index(position)) cursors.push_back({run_index, *index});
  }
  return cursors;
}

bool FeedModel::is_earlier(const Cursor& cursor, const Cursor& other) const {
  if (cursor.run_index == other.run_index) return cursor.index < other.index;
  if (kinds_.contains(FaultKind::kReplay)) return true;  // Each one repeats the same past.
  return std::pair(runs_[cursor.run_index].get_session_start_ns(), cursor.run_index) <
         std::pair(runs_[other.run_index].get_session_start_ns(), other.run_index);
}

Update FeedModel::normalize_update(Update update, std::uint32_t host_index) const {
  if (kinds_.contains(FaultKind::kDifferentIds) && update.instrument_id < max_instruments_) {
    update.instrument_id = (update.instrument_id + host_index) % max_instruments_;
  }
  if (kinds_.contains(FaultKind::kDifferentTimes)) update.source_time_ns += host_index;
  return update;
}

}  // namespace furlong::simulation
