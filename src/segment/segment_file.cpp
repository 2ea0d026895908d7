#include "segment/segment_file.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <chrono>
#include <filesystem>
#include <stdexcept>
#include <thread>

#include "core/stream_name.hpp"
#include "furlong/clock.hpp"
#include "metrics/statistics_file.hpp"
#include "segment/partition_file.hpp"
#include "segment/segment_owner.hpp"
#include "segment/segment_writer.hpp"

namespace furlong {
namespace {

// Readers create their files here. Setgid makes those readable by the group, and sticky protects them from each other.
constexpr mode_t kStatisticsDirectoryMode = S_ISGID | S_ISVTX | 0770;

// The lock has a file of its own, which readers cannot open, so that none can hold it.
FileDescriptor take_writer_lock(const std::string& path) {
  FileDescriptor lock(open(path.c_str(), O_RDWR | O_CREAT | kOpenFlags, 0600));
  if (!lock.is_open()) throw_errno("cannot open the writer lock: path=" + path);
  require_ownership(lock, path);
  lock.set_close_on_fork();
  if (flock(lock.get(), LOCK_EX | LOCK_NB) == 0) return lock;
  if (errno != EWOULDBLOCK) throw_errno("flock failed: path=" + path);
  throw std::runtime_error("the segment already has a writer: lock_path=" + path +
                           "; stop that publisher or receiver, or give this host another directory");
}

std::string get_history_path(const std::string& directory, const std::string& stream, uid_t user_id) {
  return get_stream_path(directory, stream, "." + std::to_string(user_id) + ".events");
}

// A removed segment occupies memory until its readers notice the removal and unmap it.
void wait_for_free_space(const std::filesystem::path& directory, std::size_t required_bytes) {
  const std::int64_t deadline_ns = get_time_ns() + 500 * kMillisecondNs;
  while (get_time_ns() < deadline_ns) {
    const std::filesystem::space_info space = std::filesystem::space(directory);
    if (space.available >= required_bytes || space.capacity < required_bytes) return;
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }
}

FileDescriptor create_segment(const std::string& path, const SegmentGeometry& geometry, gid_t group_id) {
  const std::string temporary_path = path + ".new";
  unlink(temporary_path.c_str());
  wait_for_free_space(std::filesystem::path(path).parent_path(), get_segment_size(geometry));
  FileDescriptor descriptor(open(temporary_path.c_str(), O_RDWR | O_CREAT | O_EXCL | kOpenFlags, 0600));
  if (!descriptor.is_open()) throw_errno("cannot create the segment: path=" + temporary_path);
  allocate_file(descriptor, get_segment_size(geometry), temporary_path);
  // Populating the whole file here spares each reader a share of the first page faults.
  const Mapping mapping(descriptor, get_segment_size(geometry), Mapping::Access::kReadWrite, temporary_path);
  initialize_segment(mapping.get_bytes(), geometry);
  set_permissions(descriptor, temporary_path, group_id, kSegmentMode);
  if (rename(temporary_path.c_str(), path.c_str()) != 0) throw_errno("cannot replace the segment: path=" + path);
  return descriptor;
}

}  // namespace

SegmentFile::SegmentFile(std::string path, const FileDescriptor& descriptor, Mapping::Access access)
    : path_(std::move(path)) {
  const struct stat status = get_file_status(descriptor, path_);
  if (!S_ISREG(status.st_mode) || status.st_size == 0) throw std::runtime_error("not a Furlong segment: path=" + path_);
  if ((status.st_mode & S_IWOTH) != 0) throw std::runtime_error("the segment is world-writable: path=" + path_);
  device_ = status.st_dev;
  inode_ = status.st_ino;
  mapping_ = Mapping(descriptor, static_cast<std::size_t>(status.st_size), access, path_);
  guard_ = {mapping_.get_bytes(), access == Mapping::Access::kReadWrite ? PROT_READ | PROT_WRITE : PROT_READ};
  try {
    view_ = SegmentView(mapping_.get_bytes());
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(std::string(error.what()) + " (path=" + path_ + ")");
  }
}

std::optional<SegmentFile> SegmentFile::reuse_file(const std::string& path, const SegmentGeometry& geometry,
                                                   gid_t group_id) {
  const FileDescriptor descriptor(open(path.c_str(), O_RDWR | kOpenFlags));
  SegmentGeometry existing;
  if (!descriptor.is_open() || pread(descriptor.get(), &existing, sizeof(existing), 0) != sizeof(existing))
    return std::nullopt;
  if (!existing.has_same_constants(geometry) ||
      static_cast<std::size_t>(get_file_status(descriptor, path).st_size) != get_segment_size(geometry)) {
    return std::nullopt;
  }
  set_permissions(descriptor, path, group_id, kSegmentMode);
  const Mapping header(descriptor, kSegmentHeaderSize, Mapping::Access::kReadWrite, path);
  store_geometry(*reinterpret_cast<SegmentHeader*>(header.get_bytes().data()), geometry);
  SegmentFile file(path, descriptor, Mapping::Access::kReadWrite);
  if (!file.view_.has_intact_header()) return std::nullopt;
  return file;
}

// A stalled reader's mapping keeps a removed file allocated. So without space for required_bytes, this also frees all
// but the header, which tells that reader that there is no table, and how far the feed had come.
void SegmentFile::remove_segment(const std::string& path, std::size_t required_bytes) {
  const FileDescriptor descriptor(open(path.c_str(), O_RDWR | kOpenFlags));
  unlink(path.c_str());
  if (!descriptor.is_open()) return;
  const struct stat status = get_file_status(descriptor, path);
  if (!S_ISREG(status.st_mode) || status.st_nlink != 0 ||
      std::filesystem::space(std::filesystem::path(path).parent_path()).available >= required_bytes) {
    return;
  }
  try {
    const SegmentFile file(path, descriptor, Mapping::Access::kReadWrite);
    if (file.view_.has_planned_regions() && file.view_.has_intact_header())
      std::make_unique<SegmentWriter>(file.get_bytes());  // Writes a checkpoint.
  } catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch): another format keeps its last checkpoint.
  }
  constexpr off_t kGenerationOffset = 256;  // In every format.
  constexpr std::uint64_t kOddGeneration = ~std::uint64_t{0};
  if (pwrite(descriptor.get(), &kOddGeneration, sizeof(kOddGeneration), kGenerationOffset) > 0)
    fallocate(descriptor.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, kSegmentHeaderSize, status.st_size);
}

void create_statistics_directory(const std::string& directory, const std::string& stream, const std::string& group) {
  const std::string path = get_stream_path(directory, stream, ".statistics");
  std::filesystem::create_directories(directory);
  if (mkdir(path.c_str(), 0700) != 0 && errno != EEXIST) throw_errno("mkdir failed: path=" + path);
  const FileDescriptor descriptor(open(path.c_str(), O_RDONLY | O_DIRECTORY | kOpenFlags));
  if (!descriptor.is_open()) throw_errno("cannot open the statistics directory: path=" + path);
  set_permissions(descriptor, path, find_group_id(group), kStatisticsDirectoryMode);
}

FileDescriptor open_history_for_writer(const std::string& directory, const std::string& stream,
                                       const std::string& group) {
  const std::string path = get_history_path(directory, stream, geteuid());
  FileDescriptor descriptor(open(path.c_str(), O_RDWR | O_CREAT | kOpenFlags, 0600));
  if (!descriptor.is_open()) throw_errno("cannot open the event history: path=" + path);
  set_permissions(descriptor, path, find_group_id(group), kSegmentMode);
  return descriptor;
}

FileDescriptor open_history_for_reader(const std::string& directory, const std::string& stream) {
  struct stat status {};
  const bool has_segment = lstat(get_stream_path(directory, stream, ".segment").c_str(), &status) == 0;
  const std::string path = get_history_path(directory, stream, has_segment ? status.st_uid : geteuid());
  FileDescriptor descriptor(open(path.c_str(), O_RDONLY | kOpenFlags));
  if (!descriptor.is_open()) {
    throw_errno("cannot open the event history (the host's writer creates it for segment_group): path=" + path);
  }
  return descriptor;
}

void remove_unused_stream_files(const std::string& directory, const std::string& stream) {
  const FileDescriptor lock(open(get_stream_path(directory, stream, ".lock").c_str(), O_RDWR | kOpenFlags));
  if (lock.is_open() ? flock(lock.get(), LOCK_EX | LOCK_NB) != 0 : errno != ENOENT) return;
  if (!read_statistics(directory, stream).empty()) return;
  for (const char* suffix : {".segment", ".control", ".statistics", ".lock"}) {
    std::filesystem::remove_all(get_stream_path(directory, stream, suffix));
  }
}

SegmentFile SegmentFile::open_for_writer(const WriterOptions& options) {
  const auto get_path = [&](const char* suffix) { return get_stream_path(options.directory, options.stream, suffix); };
  const SegmentGeometry geometry{.max_instruments = options.max_instruments,
                                 .stream_id = get_stream_id(options.stream),
                                 .ring_slots = options.ring_slots,
                                 .max_age_ns = options.max_age_ns,
                                 .clock = read_clock_identity(),
                                 .user_kind_count = options.user_kind_count,
                                 .partition_index = options.partition_index,
                                 .partition_count = options.partition_count,
                                 .site_id = options.site.empty() ? 0 : hash_text(options.site),
                                 .partition_rule_hash = options.partition_rule_hash,
                                 .book_depth = options.book_depth};
  validate_geometry(geometry);
  const gid_t group_id = find_group_id(options.group);
  std::filesystem::create_directories(options.directory);
  FileDescriptor lock = take_writer_lock(get_path(".lock"));
  create_statistics_directory(options.directory, options.stream, options.group);
  // Readers would look for the partitions that the stream had before.
  if (options.partition_count == 1) PartitionFile::remove_file(options.directory, options.stream);

  const std::string path = get_path(".segment");
  std::optional<SegmentFile> file = reuse_file(path, geometry, group_id);
  if (!file) {
    remove_segment(path, get_segment_size(geometry));
    file = SegmentFile(path, create_segment(path, geometry, group_id), Mapping::Access::kReadWrite);
  }
  file->lock_ = std::move(lock);
  file->mapping_.exclude_from_fork();  // The child would be a second writer, without the lock.
  return std::move(*file);
}

std::optional<SegmentFile> SegmentFile::open_for_reader(const std::string& directory, const std::string& stream) {
  const std::string path = get_stream_path(directory, stream, ".segment");
  const FileDescriptor descriptor(open(path.c_str(), O_RDONLY | kOpenFlags));
  if (!descriptor.is_open()) {
    if (errno == ENOENT) return std::nullopt;
    throw_errno("cannot open the segment (readers must be members of segment_group): path=" + path);
  }
  require_trusted_owner(get_file_status(descriptor, path), path);
  SegmentFile file(path, descriptor, Mapping::Access::kReadOnly);
  if (file.view_.get_geometry().stream_id != get_stream_id(stream)) {
    throw std::runtime_error("the segment belongs to another stream: path=" + path + " stream=" + stream);
  }
  return file;
}

bool SegmentFile::is_current() const noexcept {
  struct stat status {};
  return lstat(path_.c_str(), &status) == 0 && status.st_dev == device_ && status.st_ino == inode_ &&
         std::cmp_greater_equal(status.st_size, get_bytes().size()) && !guard_.was_triggered();
}

}  // namespace furlong
