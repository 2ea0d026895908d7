#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace furlong {

// From /proc/PID/stat.
struct ProcessStatus {
  pid_t process_id = 0;
  char state = 0;  // As in proc(5): 'T' is stopped by a signal, and 't' by a debugger.
  pid_t parent_id = 0;
  std::uint64_t cpu_ticks = 0;
  std::string name;
};

// Empty if the process does not exist or is not visible.
[[nodiscard]] std::optional<ProcessStatus> read_process_status(pid_t process_id);

// Each has its thread id as process_id, and only its own CPU time.
[[nodiscard]] std::vector<ProcessStatus> find_threads(pid_t process_id);

// The children of `ancestor_id`, their children and so on, including zombies.
[[nodiscard]] std::vector<ProcessStatus> find_descendants(pid_t ancestor_id);

}  // namespace furlong
