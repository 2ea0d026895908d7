#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "metrics/counters.hpp"
#include "os/mapping.hpp"

namespace furlong {

// Publishes one process's counters as a file in the stream's statistics directory, which the segment's writer creates.
// The process holds a lock on the file, which tells observers that it is alive.
class StatisticsFile {
 public:
  // Throws std::runtime_error if the file cannot be created.
  StatisticsFile(const std::string& directory, const std::string& stream, Role role, const std::string& name);
  StatisticsFile(const StatisticsFile&) = delete;
  StatisticsFile& operator=(const StatisticsFile&) = delete;
  ~StatisticsFile();

  [[nodiscard]] Counters& get_counters() noexcept;

 private:
  std::string path_;
  FileDescriptor descriptor_;
  Mapping mapping_;
};

struct ProcessStatistics {
  Role role{};
  int process_id = 0;
  std::string name;
  std::unique_ptr<Counters> counters;  // A copy.
  std::string id;                      // Tells apart the readers of one process, and those of different PID namespaces.
};

// Reads the files of the live processes, and removes those of dead ones where permitted.
[[nodiscard]] std::vector<ProcessStatistics> read_statistics(const std::string& directory, const std::string& stream);

}  // namespace furlong
