#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "furlong/update.hpp"
#include "scenario/records/mapped_file.hpp"
#include "scenario/records/record_format.hpp"

namespace furlong::scenario {

// A record of the binary feed file.
struct FeedRecord {
  std::int64_t time_ns = 0;
  Update update;
};

// Throws std::runtime_error if `file` is not a binary feed file with at least one record.
[[nodiscard]] std::span<const FeedRecord> parse_feed_file(const MappedFile& file, const std::string& path);

struct IndexRange {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;
};

// The trace of one run: a feed file, scaled in time and cut or looped. Update `index` has feed sequence index + 1.
// Repeating a file is a valid feed, because definitions and refresh updates set absolute values. Updates keep the
// file's source times, which each repetition advances by the file's duration.
class FeedSchedule {
 public:
  // Reads every record, which also maps its pages. Throws std::runtime_error for options or records that the oracle
  // does not model: a feed gap, or an id or symbol that is defined in two ways.
  FeedSchedule(std::span<const FeedRecord> records, const TraceOptions& options);

  struct Instrument {
    Symbol symbol{};
    std::uint64_t definition_index = UINT64_MAX;  // Its first definition.
  };

  // Reads consecutive updates. It may pass the end of the trace.
  class Cursor {
   public:
    Cursor(const FeedSchedule& schedule, std::int64_t start_time_ns, std::uint64_t index) noexcept;

    [[nodiscard]] std::uint64_t get_index() const noexcept { return lap_begin_index_ + record_index_; }
    [[nodiscard]] std::uint32_t get_instrument_id() const noexcept { return get_record().update.instrument_id; }
    // For prefetching. At the end of the file it is the id of the last record.
    [[nodiscard]] std::uint32_t peek_instrument_id(std::uint64_t distance) const noexcept {
      const std::span records = schedule_->records_;
      return records[std::min<std::uint64_t>(record_index_ + distance, records.size() - 1)].update.instrument_id;
    }
    // The scheduled time, with its lowest bit replaced by kBurstBit.
    [[nodiscard]] std::int64_t get_time_ns() const noexcept {
      return ((lap_time_ns_ + scale_time_ns(get_record(), time_scale_)) & ~kBurstBit) | burst_bit_;
    }
    // The update as the feeder publishes it.
    [[nodiscard]] Update get_update() const noexcept {
      Update update;
      write_update(update);
      return update;
    }
    // The same in place: a copy of get_update's result would wait for its stores.
    void write_update(Update& update) const noexcept {
      const Update& original = get_record().update;
      const std::int64_t source_time_ns = original.source_time_ns;
      update = original;
      update.source_time_ns = source_time_ns != 0 ? source_time_ns + source_time_shift_ns_ : 0;
    }
    void advance() noexcept {
      if (++record_index_ == boundary_index_) [[unlikely]] {
        Cursor next = *this;  // Passing `this` would keep every member in memory.
        next.find_boundary();
        *this = next;
      }
    }
    // Hardware prefetching stops at each page boundary.
    void prefetch() const noexcept {
      constexpr std::uint64_t kDistance = 128;
      __builtin_prefetch(reinterpret_cast<const void*>(reinterpret_cast<std::uintptr_t>(&get_record()) +
                                                       kDistance * sizeof(FeedRecord)));
    }

   private:
    [[nodiscard]] const FeedRecord& get_record() const noexcept { return records_[record_index_]; }
    void find_boundary() noexcept;

    const FeedSchedule* schedule_;
    // Copies from the schedule, which stay in registers across stores of updates.
    const FeedRecord* records_;
    double time_scale_;
    std::uint64_t record_index_;
    std::uint64_t lap_begin_index_;
    std::int64_t lap_time_ns_;
    std::int64_t source_time_shift_ns_;
    std::uint64_t boundary_index_ = 0;  // Where a burst or the lap next begins or ends.
    std::int64_t burst_bit_ = 0;
  };

  [[nodiscard]] std::uint64_t get_update_count() const noexcept { return update_count_; }
  [[nodiscard]] std::uint64_t get_lap_size() const noexcept { return records_.size(); }
  [[nodiscard]] std::int64_t get_lap_duration_ns() const noexcept { return lap_duration_ns_; }
  // The scheduled time of update `index`, from the start of the trace.
  [[nodiscard]] std::int64_t get_offset_ns(std::uint64_t index) const noexcept;
  // The number of updates scheduled before offset_ns, if the file were repeated without end.
  [[nodiscard]] std::uint64_t count_updates_before(std::int64_t offset_ns) const noexcept;
  // Indexed by instrument_id.
  [[nodiscard]] std::span<const Instrument> get_instruments() const noexcept { return instruments_; }
  [[nodiscard]] std::vector<IndexRange> list_bursts() const;

 private:
  [[nodiscard]] static std::int64_t scale_time_ns(const FeedRecord& record, double time_scale) noexcept {
    return static_cast<std::int64_t>(static_cast<double>(record.time_ns) * time_scale);
  }
  [[nodiscard]] std::int64_t scale_time_ns(const FeedRecord& record) const noexcept {
    return scale_time_ns(record, time_scale_);
  }
  void scan_records(double burst_min_rate);
  void add_instrument(std::uint64_t index);

  std::span<const FeedRecord> records_;
  double time_scale_;
  std::int64_t lap_duration_ns_ = 0;
  std::int64_t source_lap_duration_ns_ = 0;  // Unscaled, in whole milliseconds, so that coarse source times stay so.
  std::uint64_t update_count_ = 0;
  std::vector<std::uint64_t> burst_boundaries_;  // Record indexes: the begin and the end of each burst.
  std::vector<Instrument> instruments_;
};

}  // namespace furlong::scenario
