#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <tuple>
#include <vector>

#include "os/mapping.hpp"

namespace furlong {

// One line of a host's history. The names are text, so that the file does not depend on any enumeration.
struct Event {
  std::string kind;     // Such as "stale".
  std::string subject;  // A reader's name, or a daemon's role.
  std::string cause;
  std::string detail;
  int process_id = 0;
  std::int64_t start_time_ns = 0;  // Since the Unix epoch.
  std::int64_t end_time_ns = 0;
  // These three are sums over the occurrences that were merged.
  std::int64_t duration_ns = 0;
  std::uint64_t occurrence_count = 1;
  std::uint64_t skipped_count = 0;
  // Tell which of a reader's events the history has, also after a restart of its writer.
  std::uint64_t source_id = 0;
  std::uint64_t next_source_index = 0;

  // Adds `later` to this event if it continues it, or if both are short and close in time. That bounds the rate at
  // which a flapping reader or path displaces older events.
  [[nodiscard]] bool merge(const Event& later, bool is_continuation) noexcept;
};

// A file with the newest `capacity` events, each in a fixed-size record that is updated in place while it lasts. It has
// one writer. Prices do not depend on monitoring, so an event that cannot be written is lost.
class EventHistory {
 public:
  static constexpr std::uint64_t kDefaultCapacity = 32768;  // 8 MiB.

  // Continues after the events that the file has.
  explicit EventHistory(FileDescriptor descriptor, std::uint64_t capacity = kDefaultCapacity);

  // With is_continuation, it extends the last event with the same source, kind, cause and detail, if there is one.
  void add_event(const Event& event, bool is_continuation = false);
  // `event` ends a period that began earlier_duration_ns before it. Adds the part of that period which the history
  // lacks.
  void add_period_end(Event event, std::int64_t earlier_duration_ns);
  // As of the construction.
  [[nodiscard]] std::uint64_t get_next_source_index(std::uint64_t source_id) const;
  [[nodiscard]] bool is_removed() const noexcept;

 private:
  struct OpenEvent {
    std::uint64_t number = 0;
    Event event;
  };
  using Key = std::tuple<std::uint64_t, std::string, std::string, std::string>;

  void remember_event(std::uint64_t number, const Event& event);

  FileDescriptor descriptor_;
  std::uint64_t capacity_;
  std::uint64_t last_number_ = 0;
  std::map<Key, OpenEvent> open_events_;  // Those that a later one may extend.
  std::map<std::uint64_t, std::uint64_t> next_source_indexes_;
};

// In order of start time. Damaged records are left out.
[[nodiscard]] std::vector<Event> read_event_history(const FileDescriptor& descriptor);

}  // namespace furlong
