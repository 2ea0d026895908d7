#include "scenario/records/schedule_file.hpp"

#include <sys/mman.h>

#include <fstream>
#include <stdexcept>

namespace furlong::scenario {

void write_schedule_file(const std::string& path, const FeedSchedule& schedule, std::int64_t start_time_ns) {
  std::ofstream file(path, std::ios::binary);
  const ScheduleHeader header{.start_time_ns = start_time_ns, .lap_duration_ns = schedule.get_lap_duration_ns()};
  file.write(reinterpret_cast<const char*>(&header), sizeof(header));
  for (FeedSchedule::Cursor cursor(schedule, 0, 0); cursor.get_index() < schedule.get_lap_size(); cursor.advance()) {
    const std::int64_t time_ns = cursor.get_time_ns();
    file.write(reinterpret_cast<const char*>(&time_ns), sizeof(time_ns));
  }
  if (!file.flush()) throw_file_error("write", path);
}

ScheduleHeader& get_schedule_header(const MappedFile& file, const std::string& path) {
  auto* const header = reinterpret_cast<ScheduleHeader*>(file.get_bytes().data());
  if (file.get_bytes().size() < sizeof(ScheduleHeader) + sizeof(std::int64_t) ||
      header->magic != ScheduleHeader{}.magic) {
    throw std::runtime_error("not a schedule file: path=" + path +
                             "; create one with furlong_scenario_feeder --describe --schedule");
  }
  return *header;
}

ScheduledTimes::ScheduledTimes(const std::string& path)
    : file_(path),
      header_(get_schedule_header(file_, path)),
      offsets_ns_(reinterpret_cast<const std::int64_t*>(&header_ + 1),
                  (file_.get_bytes().size() - sizeof(header_)) / sizeof(std::int64_t)) {
  if (madvise(file_.get_bytes().data(), file_.get_bytes().size(), MADV_POPULATE_READ) != 0) {
    throw_file_error("madvise(MADV_POPULATE_READ)", path);
  }
}

}  // namespace furlong::scenario
