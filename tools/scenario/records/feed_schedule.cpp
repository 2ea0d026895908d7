#include "scenario/records/feed_schedule.hpp"

#include <algorithm>
#include <cstring>
#include <stdexcept>
#include <unordered_set>

#include "furlong/clock.hpp"

namespace furlong::scenario {
namespace {

constexpr std::int64_t kBurstWindowNs = kMillisecondNs;
constexpr std::uint32_t kMaxInstrumentCount = 1U << 24U;
constexpr double kMaxDurationNs = 1e18;

[[noreturn]] void throw_unsupported(std::uint64_t index, const std::string& reason) {
  throw std::runtime_error("a scenario cannot use this feed file: record_index=" + std::to_string(index) + ": " +
                           reason);
}

}  // namespace

std::span<const FeedRecord> parse_feed_file(const MappedFile& file, const std::string& path) {
  struct Header {
    std::array<char, 8> magic;
    std::uint32_t version;
    std::uint32_t record_size;
    std::uint64_t record_count;
    std::array<std::uint64_t, 5> unused_words;
  } header{};
  const std::span bytes = file.get_bytes();
  if (bytes.size() > sizeof(header)) std::memcpy(&header, bytes.data(), sizeof(header));
  if (std::string_view(header.magic.data(), header.magic.size()) != "FURLFEED" || header.version != 1 ||
      header.record_size != sizeof(FeedRecord) || header.record_count == 0 ||
      header.record_count != (bytes.size() - sizeof(header)) / sizeof(FeedRecord)) {
    throw std::runtime_error("not a complete, non-empty binary feed file of version 1: path=" + path +
                             "; create one with furlong convert --fixed-records");
  }
  return {reinterpret_cast<const FeedRecord*>(bytes.data() + sizeof(header)), header.record_count};
}

FeedSchedule::FeedSchedule(std::span<const FeedRecord> records, const TraceOptions& options)
    : records_(records), time_scale_(1 / options.speed) {
  if (!(options.speed > 0) || !(static_cast<double>(records.back().time_ns) * time_scale_ < kMaxDurationNs) ||
      options.duration_ns < 0) {
    throw std::runtime_error("speed must be positive and duration_ns must not be negative: speed=" +
                             std::to_string(options.speed) + " duration_ns=" + std::to_string(options.duration_ns));
  }
  if (options.period_ns != 0) {
    records_ = {records.begin(), std::ranges::lower_bound(records, options.period_ns, {}, &FeedRecord::time_ns)};
    if (records_.empty()) throw_unsupported(0, "no record precedes period_ns=" + std::to_string(options.period_ns));
  }
  scan_records(options.burst_min_rate);
  const std::int64_t last_time_ns = scale_time_ns(records_.back());
  const std::int64_t end_time_ns =
      options.period_ns != 0 ? scale_time_ns({options.period_ns}) : last_time_ns + last_time_ns / std::ssize(records_);
  lap_duration_ns_ = std::max(end_time_ns, last_time_ns + 1);
  source_lap_duration_ns_ =
      (std::max(options.period_ns - 1, records_.back().time_ns) / kMillisecondNs + 1) * kMillisecondNs;
  update_count_ = options.duration_ns == 0 ? records_.size() : count_updates_before(options.duration_ns);
}

void FeedSchedule::scan_records(double burst_min_rate) {
  const double burst_min_count = burst_min_rate * kBurstWindowNs / kSecondNs;
  std::int64_t previous_time_ns = 0;
  for (std::uint64_t index = 0; index < records_.size();) {
    const std::uint64_t begin = index;
    const std::int64_t window_end_ns = (scale_time_ns(records_[index]) / kBurstWindowNs + 1) * kBurstWindowNs;
    for (; index < records_.size() && scale_time_ns(records_[index]) < window_end_ns; ++index) {
      const FeedRecord& record = records_[index];
      if (record.time_ns < previous_time_ns) throw_unsupported(index, "scheduled times must not decrease");
      previous_time_ns = record.time_ns;
      if (record.update.kind >= UpdateKind::kFeedGap && !is_book_kind(record.update.kind))
        throw_unsupported(index, "it is a feed gap or of no known kind");
      if (record.update.kind == UpdateKind::kDefinition || record.update.instrument_id >= instruments_.size()) {
        add_instrument(index);
      }
    }
    if (static_cast<double>(index - begin) < burst_min_count) continue;
    if (!burst_boundaries_.empty() && burst_boundaries_.back() == begin) {
      burst_boundaries_.back() = index;
    } else {
      burst_boundaries_.insert(burst_boundaries_.end(), {begin, index});
    }
  }
  std::unordered_set<std::string_view> symbols;
  for (const Instrument& instrument : instruments_) {
    if (instrument.symbol.get_text() == "furlong:moving") continue;  // Of symbol_moves.py. No reader subscribes to it.
    if (instrument.definition_index != UINT64_MAX && !symbols.insert(instrument.symbol.get_text()).second) {
      throw_unsupported(instrument.definition_index, "the oracle needs each symbol to have one instrument_id");
    }
  }
}

void FeedSchedule::add_instrument(std::uint64_t index) {
  const Update& update = records_[index].update;
  if (update.instrument_id >= kMaxInstrumentCount) throw_unsupported(index, "instrument_id must be below 2^24");
  if (update.instrument_id >= instruments_.size()) instruments_.resize(update.instrument_id + 1);
  if (update.kind != UpdateKind::kDefinition) return;
  Instrument& instrument = instruments_[update.instrument_id];
  if (instrument.definition_index == UINT64_MAX) instrument = {update.symbol, index};
  if (instrument.symbol != update.symbol) throw_unsupported(index, "the oracle needs each id to keep its symbol");
}

std::int64_t FeedSchedule::get_offset_ns(std::uint64_t index) const noexcept {
  return static_cast<std::int64_t>(index / records_.size()) * lap_duration_ns_ +
         scale_time_ns(records_[index % records_.size()]);
}

std::uint64_t FeedSchedule::count_updates_before(std::int64_t offset_ns) const noexcept {
  if (offset_ns <= 0) return 0;
  const auto end = std::partition_point(records_.begin(), records_.end(), [&](const FeedRecord& record) {
    return scale_time_ns(record) < offset_ns % lap_duration_ns_;
  });
  return static_cast<std::uint64_t>(offset_ns / lap_duration_ns_ * std::ssize(records_) + (end - records_.begin()));
}

std::vector<IndexRange> FeedSchedule::list_bursts() const {
  std::vector<IndexRange> bursts;
  for (std::uint64_t lap_begin = 0; lap_begin < update_count_; lap_begin += records_.size()) {
    for (std::size_t index = 0; index < burst_boundaries_.size(); index += 2) {
      const std::uint64_t begin = lap_begin + burst_boundaries_[index];
      const std::uint64_t end = std::min(lap_begin + burst_boundaries_[index + 1], update_count_);
      if (begin < end) bursts.push_back({begin, end});
    }
  }
  return bursts;
}

FeedSchedule::Cursor::Cursor(const FeedSchedule& schedule, std::int64_t start_time_ns, std::uint64_t index) noexcept
    : schedule_(&schedule),
      records_(schedule.records_.data()),
      time_scale_(schedule.time_scale_),
      record_index_(index % schedule.records_.size()),
      lap_begin_index_(index - record_index_),
      lap_time_ns_(start_time_ns +
                   static_cast<std::int64_t>(index / schedule.records_.size()) * schedule.lap_duration_ns_),
      source_time_shift_ns_(static_cast<std::int64_t>(index / schedule.records_.size()) *
                            schedule.source_lap_duration_ns_) {
  find_boundary();
}

void FeedSchedule::Cursor::find_boundary() noexcept {
  if (record_index_ == schedule_->records_.size()) {
    lap_begin_index_ += record_index_;
    lap_time_ns_ += schedule_->lap_duration_ns_;
    source_time_shift_ns_ += schedule_->source_lap_duration_ns_;
    record_index_ = 0;
  }
  const std::vector<std::uint64_t>& boundaries = schedule_->burst_boundaries_;
  const auto next = std::upper_bound(boundaries.begin(), boundaries.end(), record_index_);
  boundary_index_ = next != boundaries.end() ? *next : schedule_->records_.size();
  burst_bit_ = (next - boundaries.begin()) % 2;
}

}  // namespace furlong::scenario
