#include "os/process_status.hpp"

#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <map>
#include <sstream>
#include <string>

namespace furlong {

std::optional<ProcessStatus> read_process_status(pid_t process_id) {
  std::string text;
  std::getline(std::ifstream("/proc/" + std::to_string(process_id) + "/stat"), text, '\0');
  const std::size_t name_end = text.rfind(')');  // The name may contain any character.
  if (name_end == std::string::npos) return std::nullopt;
  std::istringstream fields(text.substr(name_end + 1));
  ProcessStatus status{.process_id = process_id};
  fields >> status.state >> status.parent_id;
  constexpr int kSkippedFieldCount = 9;
  for (int index = 0; index < kSkippedFieldCount; ++index) fields >> text;
  std::uint64_t system_ticks = 0;
  if (!(fields >> status.cpu_ticks >> system_ticks)) return std::nullopt;
  status.cpu_ticks += system_ticks;
  return status;
}

std::vector<ProcessStatus> find_descendants(pid_t ancestor_id) {
  std::map<pid_t, std::vector<ProcessStatus>> children;  // By parent.
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc", error), end; !error && entry != end; entry.increment(error)) {
    const auto process_id = static_cast<pid_t>(std::strtol(entry->path().filename().c_str(), nullptr, 10));
    if (const auto status = read_process_status(process_id)) children[status->parent_id].push_back(*status);
  }
  std::vector<ProcessStatus> descendants = std::move(children[ancestor_id]);
  for (std::size_t index = 0; index < descendants.size(); ++index) {
    const std::vector<ProcessStatus> generation = std::move(children[descendants[index].process_id]);
    descendants.insert(descendants.end(), generation.begin(), generation.end());
  }
  return descendants;
}

}  // namespace furlong
