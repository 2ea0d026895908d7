#include "os/process_status.hpp"

#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <map>
#include <sstream>
#include <string>

namespace furlong {
namespace {

std::optional<ProcessStatus> read_status(const std::string& directory, pid_t process_id) {
  std::string text;
  std::getline(std::ifstream(directory + "/" + std::to_string(process_id) + "/stat"), text, '\0');
  const std::size_t name_end = text.rfind(')');  // The name may contain any character.
  if (name_end == std::string::npos) return std::nullopt;
  std::istringstream fields(text.substr(name_end + 1));
  const std::size_t name_start = text.find('(') + 1;
  ProcessStatus status{.process_id = process_id, .name = text.substr(name_start, name_end - name_start)};
  fields >> status.state >> status.parent_id;
  constexpr int kSkippedFieldCount = 9;
  for (int index = 0; index < kSkippedFieldCount; ++index) fields >> text;
  std::uint64_t system_ticks = 0;
  if (!(fields >> status.cpu_ticks >> system_ticks)) return std::nullopt;
  status.cpu_ticks += system_ticks;
  return status;
}

std::vector<ProcessStatus> read_statuses(const std::string& directory) {
  std::vector<ProcessStatus> statuses;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    const auto process_id = static_cast<pid_t>(std::strtol(entry->path().filename().c_str(), nullptr, 10));
    if (const auto status = read_status(directory, process_id)) statuses.push_back(*status);
  }
  return statuses;
}

}  // namespace

std::optional<ProcessStatus> read_process_status(pid_t process_id) { return read_status("/proc", process_id); }

std::vector<ProcessStatus> find_threads(pid_t process_id) {
  return read_statuses("/proc/" + std::to_string(process_id) + "/task");
}

std::vector<ProcessStatus> find_descendants(pid_t ancestor_id) {
  std::map<pid_t, std::vector<ProcessStatus>> children;  // By parent.
  for (const ProcessStatus& status : read_statuses("/proc")) children[status.parent_id].push_back(status);
  std::vector<ProcessStatus> descendants = std::move(children[ancestor_id]);
  for (std::size_t index = 0; index < descendants.size(); ++index) {
    const std::vector<ProcessStatus> generation = std::move(children[descendants[index].process_id]);
    descendants.insert(descendants.end(), generation.begin(), generation.end());
  }
  return descendants;
}

}  // namespace furlong
