#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <utility>
#include <vector>

#include "furlong/clock.hpp"
#include "furlong/update.hpp"

namespace furlong {

// DBN ends events for each instrument, and interleaves them, but a stream has one open event. This reads ahead until
// an event has ended, and emits its updates together, at the time of the last one. Each id's updates keep their order.
//
// An event ends at F_LAST. Schemas such as TBBO omit that record, so it also ends before a record of its instrument
// that has a later ts_recv and another ts_event, and after kMaxEventDurationNs.
class DbnEventAssembler {
 public:
  static constexpr std::int64_t kMaxEventDurationNs = kSecondNs;
  static constexpr std::uint64_t kMaxLookaheadCount = 1U << 20U;

  using EmitFunction = std::function<void(std::int64_t time_ns, const Update&)>;

  // A trade, book or order record, which has any number of updates of one id.
  struct Record {
    std::uint32_t instrument_id = 0;
    std::uint16_t publisher_id = 0;
    std::int64_t receive_time_ns = 0;
    std::int64_t event_time_ns = 0;
  };
  enum class RecordEnd : std::uint8_t {
    kLast,       // F_LAST.
    kLastCopy,   // F_LAST, but another input may have more of the event.
    kUnmarked,   // The event's last record may be missing.
    kContinues,  // Its schema has every record, so only F_LAST and the limits end the event.
  };

  explicit DbnEventAssembler(EmitFunction emit) : emit_(std::move(emit)) {}

  // The updates between these calls belong to the record's event.
  void begin_record(const Record& record);
  void end_record(RecordEnd end);
  // Outside a record, `update` is an event of its own, unless it falls inside one of its instrument.
  void add_update(std::int64_t time_ns, const Update& update);
  [[nodiscard]] bool has_foreign_event(std::uint32_t instrument_id, std::uint16_t publisher_id) const noexcept;

  // Emits what no record from time_ns on can change.
  void emit_ended_events(std::int64_t time_ns);
  // Emits everything. With is_cut, records are missing here, so an unfinished event invalidates its instrument.
  void emit_all_events(bool is_cut);

 private:
  enum class Role : std::uint8_t { kUnknown, kContinuing, kLast, kCut, kSeparate };
  struct Entry {
    std::int64_t time_ns;
    Update update;
    Role role;
  };
  struct Instrument {
    // These describe its event while is_open. Its last entry then has the role kUnknown.
    bool is_open = false;
    bool awaits_last_flag = false;
    Record newest_record;
    std::int64_t first_time_ns = 0;
    std::uint64_t first_index = 0;
    std::uint64_t last_index = 0;
    std::vector<Update> held_updates;  // Those of an event that have left entries_ before its last one.
  };

  [[nodiscard]] std::uint64_t get_end_index() const noexcept { return first_index_ + entries_.size(); }
  [[nodiscard]] bool exceeds_limits(const Instrument& instrument, std::int64_t time_ns) const noexcept;
  void close_event(Instrument& instrument, Role last_role) noexcept;
  void emit_first_entry();

  EmitFunction emit_;
  std::deque<Entry> entries_;
  std::uint64_t first_index_ = 0;        // Of entries_.front(), among all entries.
  std::vector<Instrument> instruments_;  // By id.
  Record record_;
  bool is_inside_record_ = false;
};

}  // namespace furlong
