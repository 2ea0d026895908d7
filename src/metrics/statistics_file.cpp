#include "metrics/statistics_file.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cstring>
#include <filesystem>
#include <optional>
#include <random>

#include "furlong/clock.hpp"
#include "os/process_status.hpp"
#include "os/stream_path.hpp"

namespace furlong {

struct StatisticsPage {
  static constexpr std::uint64_t kMagic = 0x3554'5347'4C52'5546;  // "FURLGST5"; the digit is the format version.

  std::uint64_t magic = kMagic;
  std::int64_t start_time_ns = 0;
  std::int32_t process_id = 0;
  Role role{};
  std::array<char, 51> name{};
  Counters counters;

  [[nodiscard]] std::string get_name() const { return {name.begin(), std::ranges::find(name, '\0')}; }
};

namespace {

// Opens a file whose process is alive. Removes the file of a dead one, whose lock is free.
std::optional<FileDescriptor> open_live_file(const std::string& path) noexcept {
  FileDescriptor descriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK));
  if (!descriptor.is_open()) return std::nullopt;
  if (flock(descriptor.get(), LOCK_SH | LOCK_NB) != 0) return descriptor;
  unlink(path.c_str());
  return std::nullopt;
}

void remove_if_unlocked(const std::string& path) noexcept { static_cast<void>(open_live_file(path)); }

template <typename OnFile>
void visit_live_files(const std::string& directory_path, OnFile&& on_file) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory_path, error), end; !error && entry != end;
       entry.increment(error)) {
    if (entry->path().extension() == ".new") remove_if_unlocked(entry->path());
    if (entry->path().extension() != ".counters") continue;
    if (auto descriptor = open_live_file(entry->path())) on_file(*descriptor, entry->path());
  }
}

// Null for another format. It uses pread, because with mmap a file that its owner truncates would raise SIGBUS.
std::unique_ptr<StatisticsPage> read_page(const FileDescriptor& descriptor) {
  auto page = std::make_unique<StatisticsPage>();
  const bool is_valid = pread(descriptor.get(), page.get(), sizeof(StatisticsPage), 0) == sizeof(StatisticsPage) &&
                        page->magic == StatisticsPage::kMagic && page->role <= Role::kRecovery;
  return is_valid ? std::move(page) : nullptr;
}

// Reads part of the Counters, so that a reader's other cache lines stay with it. Zero after a failure.
template <typename Value>
Value read_field(const FileDescriptor& descriptor, std::size_t offset) noexcept {
  Value value{};
  const auto file_offset = static_cast<off_t>(offsetof(StatisticsPage, counters) + offset);
  return pread(descriptor.get(), &value, sizeof(value), file_offset) == sizeof(value) ? value : Value{};
}

std::string get_stop_marker_path(const std::string& path) { return path + ".stopped"; }

FileDescriptor open_writer_marker(const std::string& path, int flags) noexcept {
  return FileDescriptor(open(path.c_str(), flags | O_RDONLY | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK, 0600));
}

bool write_page(const FileDescriptor& descriptor, const StatisticsPage& page) noexcept {
  return pwrite(descriptor.get(), &page, sizeof(page), 0) == sizeof(page);
}

bool is_linked(const FileDescriptor& descriptor) noexcept {
  struct stat status {};
  return descriptor.is_open() && fstat(descriptor.get(), &status) == 0 && status.st_nlink != 0;
}

// The file is locked and complete before it gets its name. The result is closed on failure.
FileDescriptor create_locked_file(const std::string& path, const StatisticsPage& page) {
  const std::string temporary_path = path + ".new";
  // An observer removes the temporary file if it finds it between open and flock.
  constexpr int kMaxAttemptCount = 4;
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    FileDescriptor descriptor(open(temporary_path.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
    if (!descriptor.is_open()) break;
    if (flock(descriptor.get(), LOCK_EX | LOCK_NB) == 0 && fchmod(descriptor.get(), 0640) == 0 &&
        write_page(descriptor, page) && rename(temporary_path.c_str(), path.c_str()) == 0) {
      return descriptor;
    }
    unlink(temporary_path.c_str());
  }
  return {};
}

// A mirrored reader takes up to two descriptors, and the process keeps at least half of its limit for other uses.
std::size_t get_max_mirrored_reader_count() noexcept {
  constexpr rlim_t kMaxReaderCount = 4096;  // Bounds the duration of a check.
  rlimit limit{};
  return getrlimit(RLIMIT_NOFILE, &limit) == 0 ? std::min(limit.rlim_cur / 4, kMaxReaderCount) : 0;
}

StatisticsPage* map_private_page() {
  void* const address =
      mmap(nullptr, sizeof(StatisticsPage), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (address == MAP_FAILED) throw_errno("cannot map the counters");
  return new (address) StatisticsPage{};
}

}  // namespace

StatisticsFile::StatisticsFile(const std::string& directory, const std::string& stream, Role role,
                               const std::string& name)
    : directory_path_(get_stream_path(directory, stream, ".statistics")),
      writer_marker_path_(directory_path_ + "/writer"),
      page_(map_private_page(), [](StatisticsPage* page) { munmap(page, sizeof(StatisticsPage)); }) {
  page_->start_time_ns = std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
  page_->process_id = getpid();
  page_->role = role;
  name.copy(page_->name.data(), page_->name.size());
  restore();
}

// After a fork, the other process may still hold the lock.
StatisticsFile::~StatisticsFile() {
  descriptor_ = {};
  remove_if_unlocked(path_);
}

Counters& StatisticsFile::get_counters() noexcept { return page_->counters; }

Role StatisticsFile::get_role() const noexcept { return page_->role; }

bool StatisticsFile::restore() noexcept {
  if (is_linked(descriptor_)) return true;
  if (get_time_ns() < next_attempt_ns_) return false;
  try {
    create_file();
    return true;
  } catch (const std::exception&) {
    next_attempt_ns_ = get_time_ns() + kSecondNs;
    return false;
  }
}

void StatisticsFile::restore_now() noexcept {
  next_attempt_ns_ = 0;
  restore();
}

bool StatisticsFile::has_writer_exited() const noexcept {
  const FileDescriptor marker = open_writer_marker(writer_marker_path_, 0);
  struct flock lock {
    .l_type = F_WRLCK
  };
  return marker.is_open() && fcntl(marker.get(), F_OFD_GETLK, &lock) == 0 && lock.l_type == F_UNLCK;
}

// Unlike a lock of flock, this one can be tested without taking it.
void StatisticsFile::lock_writer_marker() {
  FileDescriptor marker = open_writer_marker(writer_marker_path_, O_CREAT);
  const struct flock lock { .l_type = F_RDLCK };
  if (!marker.is_open() || fcntl(marker.get(), F_OFD_SETLK, &lock) != 0) return;
  fchmod(marker.get(), 0644);  // The directory limits the access.
  marker.set_close_on_fork();
  writer_marker_ = std::move(marker);
}

bool StatisticsFile::was_stopped() const noexcept { return access(stop_marker_path_.c_str(), F_OK) == 0; }

void StatisticsFile::create_file() {
  if (page_->role == Role::kPublisher || page_->role == Role::kReceiver) lock_writer_marker();
  visit_live_files(directory_path_, [](const auto&...) {});  // Bounds the files that killed processes leave.
  // A new name each time, because StatisticsMirror may have taken the last one.
  path_ = directory_path_ + "/" + std::to_string(getpid()) + "-" + std::to_string(std::random_device{}()) + ".counters";
  stop_marker_path_ = get_stop_marker_path(path_);
  FileDescriptor descriptor = create_locked_file(path_, *page_);
  // A mapping of the locked descriptor would hold the lock too.
  const FileDescriptor unlocked_descriptor(open(path_.c_str(), O_RDWR | O_CLOEXEC | O_NOFOLLOW));
  if (!descriptor.is_open() || !unlocked_descriptor.is_open() ||
      mmap(page_.get(), sizeof(StatisticsPage), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED | MAP_POPULATE,
           unlocked_descriptor.get(), 0) == MAP_FAILED) {
    throw_errno("cannot create the statistics file: path=" + path_);
  }
  // A reader may move to a child of fork; a daemon's threads cannot.
  if (page_->role != Role::kReader) descriptor.set_close_on_fork();
  descriptor_ = std::move(descriptor);
}

StatisticsMirror::StatisticsMirror(const std::string& directory, const std::string& stream)
    : directory_path_(get_stream_path(directory, stream, ".statistics")) {}

void StatisticsMirror::scan_directory() {
  std::error_code error;
  scanned_write_time_ = std::filesystem::last_write_time(directory_path_, error);
  std::erase_if(files_, [](const auto& entry) {
    const bool is_dead = flock(entry.second.original.get(), LOCK_SH | LOCK_NB) == 0;
    if (is_dead) unlink(get_stop_marker_path(entry.first).c_str());
    return is_dead;
  });
  const std::size_t max_reader_count = get_max_mirrored_reader_count();
  visit_live_files(directory_path_, [&](FileDescriptor& descriptor, const std::string& path) {
    if (files_.contains(path) || files_.size() >= max_reader_count) return;
    const auto page = read_page(descriptor);
    if (!page || page->role != Role::kReader) return;
    files_[path] = {.original = std::move(descriptor), .name = page->get_name(), .process_id = page->process_id};
  });
  for (auto& [path, file] : files_) {
    if (is_linked(file.original) || is_linked(file.copy)) continue;
    const auto page = read_page(file.original);
    file.copy = page ? create_locked_file(path, *page) : FileDescriptor();
    if (file.copy.is_open()) file.copy.set_close_on_fork();
  }
}

bool StatisticsMirror::has_directory_changed() const noexcept {
  std::error_code error;
  return std::filesystem::last_write_time(directory_path_, error) != scanned_write_time_;
}

std::vector<ReaderEventBatch> StatisticsMirror::read_events() {
  constexpr std::size_t kCountOffset = offsetof(Counters, events.count);
  constexpr std::uint64_t kCapacity = ReaderEventRing::kCapacity;
  std::vector<ReaderEventBatch> batches;
  for (auto& [path, file] : files_) {
    const auto end_index = read_field<std::uint64_t>(file.original, kCountOffset);
    if (end_index <= file.next_event_index) continue;
    std::atomic_thread_fence(std::memory_order_acquire);  // Pairs with the store in ReaderEventRing::append.
    const auto events = read_field<decltype(ReaderEventRing::events)>(file.original, offsetof(Counters, events.events));
    // The reader may have overwritten the oldest ones during that copy.
    const std::uint64_t count = std::max(end_index, read_field<std::uint64_t>(file.original, kCountOffset));
    ReaderEventBatch batch{std::filesystem::path(path).stem(), file.name, file.process_id,
                           std::max(file.next_event_index, count - std::min(count, kCapacity - 1))};
    batch.has_lost_events = batch.first_index != file.next_event_index;
    for (std::uint64_t index = batch.first_index; index < end_index; ++index) {
      batch.events.push_back(events[index % kCapacity]);
    }
    file.next_event_index = end_index;
    batches.push_back(std::move(batch));
  }
  return batches;
}

void StatisticsMirror::mark_stopped_readers() {
  constexpr std::int64_t kMinPauseNs = 20 * kMillisecondNs;
  constexpr std::size_t kPollTimeOffset =
      offsetof(Counters, values) + static_cast<std::size_t>(Counter::kLastPollTimeNs) * sizeof(Counters::PaddedValue);
  for (auto& [path, file] : files_) {
    const bool is_paused = read_field<std::int64_t>(file.original, kPollTimeOffset) < get_time_ns() - kMinPauseNs;
    const char state = is_paused ? read_process_status(file.process_id).value_or(ProcessStatus{}).state : 'R';
    if (state == 'T' || state == 't') {
      mknod(get_stop_marker_path(path).c_str(), S_IFREG | 0640, 0);
      file.marker_call_count = 2;
    } else if (file.marker_call_count != 0) {
      if (--file.marker_call_count == 0) unlink(get_stop_marker_path(path).c_str());
    }
  }
}

void StatisticsMirror::refresh_copies() {
  for (const auto& [path, file] : files_) {
    if (!file.copy.is_open()) continue;
    if (const auto page = read_page(file.original)) write_page(file.copy, *page);
  }
}

bool is_statistics_access_denied(const std::string& directory, const std::string& stream) {
  return access(get_stream_path(directory, stream, ".statistics").c_str(), R_OK | X_OK) != 0 && errno == EACCES;
}

void require_statistics_access(const std::string& directory, const std::string& stream) {
  if (!is_statistics_access_denied(directory, stream)) return;
  throw std::runtime_error("only members of segment_group can read the statistics: path=" +
                           get_stream_path(directory, stream, ".statistics"));
}

std::vector<ProcessStatistics> read_statistics(const std::string& directory, const std::string& stream) {
  std::vector<ProcessStatistics> processes;
  const std::string directory_path = get_stream_path(directory, stream, ".statistics");
  visit_live_files(directory_path, [&](const FileDescriptor& descriptor, const std::filesystem::path& path) {
    const auto page = read_page(descriptor);
    if (!page) return;
    auto counters = std::make_unique<Counters>();
    std::memcpy(static_cast<void*>(counters.get()), &page->counters, sizeof(Counters));
    processes.push_back(
        {page->role, page->process_id, page->get_name(), std::move(counters), path.stem(), page->start_time_ns});
  });
  std::ranges::sort(processes, {}, &ProcessStatistics::process_id);
  return processes;
}

}  // namespace furlong
