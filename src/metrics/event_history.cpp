#include "metrics/event_history.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "furlong/clock.hpp"

namespace furlong {
namespace {

constexpr std::int64_t kMaxShortDurationNs = 100 * kMillisecondNs;
constexpr std::int64_t kMaxMergedPauseNs = kSecondNs;
constexpr std::int64_t kMaxMergedSpanNs = 60 * kSecondNs;
constexpr std::size_t kMaxOpenEventCount = 1024;
constexpr std::int64_t kMaxTimeNs = std::int64_t{1} << 62U;

template <std::size_t Size>
struct FixedText {
  std::array<char, Size> bytes{};

  FixedText() = default;
  explicit FixedText(const std::string& text) { text.copy(bytes.data(), Size); }
  [[nodiscard]] std::string get_text() const { return {bytes.begin(), std::ranges::find(bytes, '\0')}; }
};

// Event `number` is record (number - 1) % capacity of the file.
struct EventRecord {
  static constexpr std::uint32_t kMagic = 0x3156'4546;  // "FEV1"; the digit is the format version.

  std::uint32_t magic = kMagic;
  std::int32_t process_id = 0;
  std::uint64_t number = 0;
  std::int64_t start_time_ns = 0;
  std::int64_t end_time_ns = 0;
  std::int64_t duration_ns = 0;
  std::uint64_t occurrence_count = 0;
  std::uint64_t skipped_count = 0;
  std::uint64_t source_id = 0;
  std::uint64_t next_source_index = 0;
  FixedText<16> kind;
  FixedText<56> subject;
  FixedText<32> cause;
  FixedText<80> detail;

  [[nodiscard]] bool is_valid() const noexcept {
    const auto is_time = [](std::int64_t time_ns) { return time_ns >= 0 && time_ns < kMaxTimeNs; };
    return magic == kMagic && is_time(start_time_ns) && is_time(end_time_ns) && is_time(duration_ns) &&
           occurrence_count != 0;
  }
};
static_assert(sizeof(EventRecord) == 256);

EventRecord encode_event(std::uint64_t number, const Event& event) {
  return {.process_id = event.process_id,
          .number = number,
          .start_time_ns = event.start_time_ns,
          .end_time_ns = event.end_time_ns,
          .duration_ns = event.duration_ns,
          .occurrence_count = event.occurrence_count,
          .skipped_count = event.skipped_count,
          .source_id = event.source_id,
          .next_source_index = event.next_source_index,
          .kind = FixedText<16>(event.kind),
          .subject = FixedText<56>(event.subject),
          .cause = FixedText<32>(event.cause),
          .detail = FixedText<80>(event.detail)};
}

Event decode_event(const EventRecord& record) {
  return {record.kind.get_text(),  record.subject.get_text(), record.cause.get_text(), record.detail.get_text(),
          record.process_id,       record.start_time_ns,      record.end_time_ns,      record.duration_ns,
          record.occurrence_count, record.skipped_count,      record.source_id,        record.next_source_index};
}

// In the order in which they were added.
std::vector<EventRecord> read_records(const FileDescriptor& descriptor) {
  struct stat status {};
  if (fstat(descriptor.get(), &status) != 0) return {};
  std::vector<EventRecord> records(std::min<std::uint64_t>(
      static_cast<std::uint64_t>(status.st_size) / sizeof(EventRecord), EventHistory::kDefaultCapacity));
  const ssize_t size = pread(descriptor.get(), records.data(), records.size() * sizeof(EventRecord), 0);
  records.resize(static_cast<std::size_t>(std::max<ssize_t>(size, 0)) / sizeof(EventRecord));
  std::erase_if(records, [](const EventRecord& record) { return !record.is_valid(); });
  std::ranges::sort(records, {}, &EventRecord::number);
  return records;
}

}  // namespace

bool Event::merge(const Event& later, bool is_continuation) noexcept {
  const bool is_repetition = later.duration_ns < kMaxShortDurationNs &&
                             static_cast<std::uint64_t>(duration_ns) / occurrence_count < kMaxShortDurationNs &&
                             later.start_time_ns >= start_time_ns &&
                             later.start_time_ns - end_time_ns < kMaxMergedPauseNs &&
                             later.start_time_ns - start_time_ns < kMaxMergedSpanNs;
  if (!is_continuation && !is_repetition) return false;
  end_time_ns = later.end_time_ns;
  duration_ns += later.duration_ns;
  occurrence_count += is_continuation ? 0 : later.occurrence_count;
  skipped_count += later.skipped_count;
  next_source_index = later.next_source_index;
  return true;
}

EventHistory::EventHistory(FileDescriptor descriptor, std::uint64_t capacity)
    : descriptor_(std::move(descriptor)), capacity_(capacity) {
  const std::vector<EventRecord> records = read_records(descriptor_);
  if (!records.empty()) last_number_ = records.back().number;
  for (const EventRecord& record : records) {
    std::uint64_t& next_index = next_source_indexes_[record.source_id];
    next_index = std::max(next_index, record.next_source_index);
    if (record.number + kMaxOpenEventCount > last_number_) remember_event(record.number, decode_event(record));
  }
}

void EventHistory::add_event(const Event& event, bool is_continuation) {
  OpenEvent entry{last_number_ + 1, event};
  const auto match = open_events_.find({event.source_id, event.kind, event.cause, event.detail});
  if (match != open_events_.end() && match->second.event.merge(event, is_continuation)) {
    entry.event = match->second.event;
    // One that was overwritten while it lasted gets a new record.
    if (last_number_ - match->second.number < capacity_) entry.number = match->second.number;
  }
  const EventRecord record = encode_event(entry.number, entry.event);
  const auto offset = static_cast<off_t>((entry.number - 1) % capacity_ * sizeof(record));
  if (pwrite(descriptor_.get(), &record, sizeof(record), offset) != sizeof(record)) return;
  last_number_ = std::max(last_number_, entry.number);
  remember_event(entry.number, entry.event);
}

void EventHistory::add_period_end(Event event, std::int64_t earlier_duration_ns) {
  event.start_time_ns -= earlier_duration_ns;
  const auto match = open_events_.find({event.source_id, event.kind, event.cause, event.detail});
  const bool has_start = match != open_events_.end() && match->second.event.end_time_ns > event.start_time_ns;
  if (has_start) event.start_time_ns = std::min(match->second.event.end_time_ns, event.end_time_ns);
  event.duration_ns = event.end_time_ns - event.start_time_ns;
  add_event(event, has_start);
}

void EventHistory::remember_event(std::uint64_t number, const Event& event) {
  if (open_events_.size() >= kMaxOpenEventCount) {
    std::erase_if(open_events_, [&](const auto& entry) {
      return entry.second.event.end_time_ns < event.end_time_ns - kMaxMergedSpanNs;
    });
  }
  open_events_[{event.source_id, event.kind, event.cause, event.detail}] = {number, event};
}

std::uint64_t EventHistory::get_next_source_index(std::uint64_t source_id) const {
  const auto match = next_source_indexes_.find(source_id);
  return match != next_source_indexes_.end() ? match->second : 0;
}

bool EventHistory::is_removed() const noexcept {
  struct stat status {};
  return fstat(descriptor_.get(), &status) != 0 || status.st_nlink == 0;
}

std::vector<Event> read_event_history(const FileDescriptor& descriptor) {
  std::vector<Event> events;
  for (const EventRecord& record : read_records(descriptor)) events.push_back(decode_event(record));
  std::ranges::stable_sort(events, {}, &Event::start_time_ns);
  return events;
}

}  // namespace furlong
