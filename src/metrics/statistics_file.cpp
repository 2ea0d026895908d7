#include "metrics/statistics_file.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <optional>
#include <random>

#include "os/stream_path.hpp"

namespace furlong {
namespace {

constexpr std::uint64_t kStatisticsMagic = 0x3254'5347'4C52'5546;  // "FURLGST2"; the digit is the format version.

struct StatisticsHeader {
  std::uint64_t magic = kStatisticsMagic;
  std::int32_t process_id = 0;
  Role role{};
  std::array<char, 51> name{};
};

struct StatisticsPage {
  StatisticsHeader header;
  Counters counters;
};

// Opens a file whose process is alive. Removes the file of a dead one, whose lock is free.
std::optional<FileDescriptor> open_live_file(const std::filesystem::path& path) {
  FileDescriptor descriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK));
  if (!descriptor.is_open()) return std::nullopt;
  if (flock(descriptor.get(), LOCK_SH | LOCK_NB) != 0) return descriptor;
  unlink(path.c_str());
  return std::nullopt;
}

template <typename OnFile>
void visit_live_files(const std::string& directory_path, OnFile&& on_file) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory_path, error), end; !error && entry != end;
       entry.increment(error)) {
    if (entry->path().extension() != ".counters") continue;
    if (const auto descriptor = open_live_file(entry->path())) on_file(*descriptor, entry->path());
  }
}

}  // namespace

StatisticsFile::StatisticsFile(const std::string& directory, const std::string& stream, Role role,
                               const std::string& name) {
  const std::string directory_path = get_stream_path(directory, stream, ".statistics");
  visit_live_files(directory_path, [](const auto&...) {});  // Bounds the files that killed processes leave.
  const std::string stem =
      directory_path + "/" + std::to_string(getpid()) + "-" + std::to_string(std::random_device{}());
  const std::string temporary_path = stem + ".new";
  descriptor_ = FileDescriptor(open(temporary_path.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!descriptor_.is_open() || flock(descriptor_.get(), LOCK_EX | LOCK_NB) != 0 ||
      fchmod(descriptor_.get(), 0640) != 0) {
    throw_errno("cannot create the statistics file: path=" + temporary_path);
  }
  allocate_file(descriptor_, sizeof(StatisticsPage), temporary_path);
  // A reader may move to a child of fork; a daemon's threads cannot. A mapping of descriptor_ would hold its lock too.
  if (role != Role::kReader) descriptor_.set_close_on_fork();
  const FileDescriptor unlocked_descriptor(open(temporary_path.c_str(), O_RDWR | O_CLOEXEC | O_NOFOLLOW));
  if (!unlocked_descriptor.is_open()) throw_errno("cannot open the statistics file: path=" + temporary_path);
  mapping_ = Mapping(unlocked_descriptor, sizeof(StatisticsPage), Mapping::Access::kReadWrite, temporary_path);
  auto* const page = new (mapping_.get_bytes().data()) StatisticsPage{{.process_id = getpid(), .role = role}};
  name.copy(page->header.name.data(), page->header.name.size());
  path_ = stem + ".counters";
  if (rename(temporary_path.c_str(), path_.c_str()) != 0) throw_errno("rename failed: path=" + path_);
}

StatisticsFile::~StatisticsFile() { unlink(path_.c_str()); }

Counters& StatisticsFile::get_counters() noexcept {
  return reinterpret_cast<StatisticsPage*>(mapping_.get_bytes().data())->counters;
}

std::vector<ProcessStatistics> read_statistics(const std::string& directory, const std::string& stream) {
  std::vector<ProcessStatistics> processes;
  const std::string directory_path = get_stream_path(directory, stream, ".statistics");
  visit_live_files(directory_path, [&](const FileDescriptor& descriptor, const std::filesystem::path& path) {
    // pread instead of mmap: the file's owner could truncate it, which would be SIGBUS in this process.
    StatisticsHeader header;
    auto counters = std::make_unique<Counters>();
    if (pread(descriptor.get(), &header, sizeof(header), 0) != sizeof(header) || header.magic != kStatisticsMagic ||
        header.role > Role::kRecovery ||
        pread(descriptor.get(), counters.get(), sizeof(Counters), offsetof(StatisticsPage, counters)) !=
            sizeof(Counters)) {
      return;
    }
    std::string name(header.name.begin(), std::find(header.name.begin(), header.name.end(), '\0'));
    processes.push_back({header.role, header.process_id, std::move(name), std::move(counters), path.stem()});
  });
  std::ranges::sort(processes, {}, &ProcessStatistics::process_id);
  return processes;
}

}  // namespace furlong
