#include "scenario/checker/feed_history.hpp"

#include <algorithm>

namespace furlong::scenario {
namespace {

const FeederHeader& open_feeders(const RunDescription& run, std::deque<RecordFile<FeederHeader>>& feeders) {
  const FeederHeader* furthest = nullptr;
  for (const std::string& path : run.feeder_record_paths) {
    const FeederHeader& header = feeders.emplace_back(path).get_header();
    if (header.start_time_ns == 0) continue;
    if (furthest != nullptr && (header.start_time_ns != furthest->start_time_ns || header.mode != furthest->mode)) {
      throw std::runtime_error("all feeders must have the same mode and start time: path=" + path);
    }
    if (furthest == nullptr || header.feed_count > furthest->feed_count) furthest = &header;
  }
  if (furthest == nullptr) throw std::runtime_error("no feeder was given a start time");
  return *furthest;
}

// The feeders of one line run one after another, in the order of RunDescription::feeder_record_paths.
void add_sends(const RecordFile<FeederHeader>& feeder, std::vector<SendGroup>& sends) {
  bool is_complete = false;
  for (const RecordView& view : feeder.get_records()) {
    if (view.type != RecordType::kSends) continue;
    const std::span groups = view.get_tail<SendsRecord, SendGroup>();
    sends.insert(sends.end(), groups.begin(), groups.end());
    is_complete = view.get_record<SendsRecord>().is_last != 0;
  }
  if (is_complete) return;
  // A killed feeder had not appended its last sends, and one may have been in progress.
  constexpr std::int64_t kMaxSendDurationNs = 20 * kMillisecondNs;
  const FeederHeader& header = feeder.get_header();
  sends.push_back({sends.empty() ? 0 : sends.back().begin_time_ns, header.last_send_time_ns + kMaxSendDurationNs,
                   static_cast<std::uint64_t>(header.feed_count)});
}

std::optional<TimeSamples> load_arrival_times(const RunDescription& run) {
  if (run.tap_record_paths.empty()) return std::nullopt;
  TimeSamples samples(true);
  for (const std::string& path : run.tap_record_paths) {
    const RecordFile<TapHeader> tap(path);
    const std::span times_ns = find_time_samples(tap.get_records());
    if (times_ns.empty()) return std::nullopt;
    samples.merge_times(times_ns);
  }
  return samples;
}

}  // namespace

FeedHistory::FeedHistory(const RunDescription& run)
    : header_(open_feeders(run, feeders_)),
      file_(run.feed_path),
      schedule_(parse_feed_file(file_, run.feed_path), header_.trace_options),
      feed_delay_ns_(run.feed_delay_ns),
      allows_feed_gaps_(run.allows_feed_gaps.value_or(header_.mode == FeederMode::kUdp || feeders_.size() > 1 ||
                                                      header_.discarded_count > 0)),
      send_times_(header_.mode == FeederMode::kUdp),
      arrival_times_(load_arrival_times(run)) {
  if (header_.mode != FeederMode::kApi) {
    for (const RecordFile<FeederHeader>& feeder : feeders_) {
      add_sends(feeder, sends_by_line_[feeder.get_header().line_index]);
      send_times_.merge_times(find_time_samples(feeder.get_records()));
    }
  }
  const std::span instruments = schedule_.get_instruments();
  for (std::uint32_t instrument_id = 0; instrument_id < instruments.size(); ++instrument_id) {
    const std::string_view symbol = instruments[instrument_id].symbol.get_text();
    if (!symbol.empty()) instrument_ids_.emplace(symbol, instrument_id);
  }
}

std::optional<std::uint32_t> FeedHistory::find_instrument_id(const Symbol& symbol) const {
  const auto iterator = instrument_ids_.find(symbol.get_text());
  return iterator != instrument_ids_.end() ? std::optional(iterator->second) : std::nullopt;
}

std::int64_t FeedHistory::get_workload_end_ns() const noexcept {
  std::int64_t end_ns = header_.start_time_ns + header_.trace_options.duration_ns;
  if (header_.mode != FeederMode::kApiUnpaced && schedule_.get_update_count() != 0) {
    end_ns = make_cursor(schedule_.get_update_count() - 1).get_time_ns();
  }
  for (const RecordFile<FeederHeader>& feeder : feeders_) {
    end_ns = std::max(end_ns, feeder.get_header().last_update_time_ns);
  }
  return end_ns;
}

std::int64_t FeedHistory::get_age_origin_ns(std::uint64_t feed_count, std::int64_t time_ns) const noexcept {
  if (header_.mode == FeederMode::kApi) {
    // An update arrives at its scheduled time, however late the feeder gets to it.
    return feed_count < schedule_.get_update_count() ? make_cursor(feed_count).get_time_ns() : kNoEndNs;
  }
  std::int64_t origin_ns = kNoEndNs;
  std::optional<std::int64_t> last_send_ns;
  for (const auto& [line_index, sends] : sends_by_line_) {
    const auto next_update = std::ranges::upper_bound(sends, feed_count, {}, &SendGroup::feed_count);
    const auto next_send = std::ranges::upper_bound(sends, time_ns, {}, &SendGroup::begin_time_ns);
    if (next_update != sends.end()) origin_ns = std::min(origin_ns, next_update->end_time_ns);
    if (next_send != sends.begin())
      last_send_ns = std::max(last_send_ns.value_or(0), std::prev(next_send)->end_time_ns);
  }
  origin_ns = std::min(origin_ns, last_send_ns.value_or(kNoEndNs));
  return origin_ns == kNoEndNs ? kNoEndNs : origin_ns + feed_delay_ns_;
}

}  // namespace furlong::scenario
