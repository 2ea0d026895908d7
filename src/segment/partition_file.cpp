#include "segment/partition_file.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <stdexcept>

#include "os/stream_path.hpp"
#include "segment/segment_owner.hpp"

namespace furlong {
namespace {

constexpr std::uint64_t kPartitionFileMagic = 0x5452'5047'4C52'5546;  // "FURLGPRT"

struct StoredRule {
  std::uint64_t magic = kPartitionFileMagic;
  std::uint32_t partition_count = 0;
  std::uint32_t boundary_count = 0;
  std::uint64_t rule_hash = 0;  // A reader that does not know a later release's rule computes another.
  std::array<Symbol, kMaxPartitionCount - 1> boundaries{};
};

std::string get_path(const std::string& directory, const std::string& stream) {
  return get_stream_path(directory, stream, ".partitions");
}

StoredRule encode_rule(const PartitionRule& rule) {
  StoredRule stored{.partition_count = rule.get_count(), .rule_hash = rule.get_hash()};
  for (const std::string& boundary : rule.get_boundaries())
    stored.boundaries.at(stored.boundary_count++) = Symbol::parse(boundary).value_or(Symbol{});
  return stored;
}

std::optional<PartitionRule> read_rule(const FileDescriptor& descriptor) {
  StoredRule stored;
  if (pread(descriptor.get(), &stored, sizeof(stored), 0) != sizeof(stored) || stored.magic != kPartitionFileMagic)
    return std::nullopt;
  try {
    std::vector<std::string> boundaries;
    while (boundaries.size() < stored.boundary_count)
      boundaries.emplace_back(stored.boundaries.at(boundaries.size()).get_text());
    PartitionRule rule(stored.partition_count, std::move(boundaries));
    if (rule.get_hash() == stored.rule_hash) return rule;
  } catch (const std::logic_error&) {  // NOLINT(bugprone-empty-catch): the caller reports the file.
  }
  return std::nullopt;
}

// Without `is_replacement`, a file that another daemon has created meanwhile stays.
void write_rule(const std::string& path, const PartitionRule& rule, gid_t group_id, bool is_replacement) {
  std::string temporary_path = path + ".XXXXXX";
  const FileDescriptor descriptor(mkostemp(temporary_path.data(), O_CLOEXEC));
  if (!descriptor.is_open()) throw_errno("cannot create the partition file: path=" + temporary_path);
  try {
    const StoredRule stored = encode_rule(rule);
    if (write(descriptor.get(), &stored, sizeof(stored)) != sizeof(stored))
      throw_errno("cannot write the partition file: path=" + temporary_path);
    set_permissions(descriptor, path, group_id, kSegmentMode);
    if ((is_replacement ? rename : link)(temporary_path.c_str(), path.c_str()) != 0 && errno != EEXIST)
      throw_errno("cannot replace the partition file: path=" + path);
  } catch (...) {
    unlink(temporary_path.c_str());
    throw;
  }
  unlink(temporary_path.c_str());
}

struct flock make_lock(short type, std::uint32_t partition_index) noexcept {
  return {.l_type = type, .l_whence = SEEK_SET, .l_start = partition_index, .l_len = 1};
}

}  // namespace

PartitionFile PartitionFile::open_for_daemon(const std::string& directory, const std::string& stream,
                                             const PartitionRule& rule, const std::string& group) {
  const std::string path = get_path(directory, stream);
  const gid_t group_id = find_group_id(group);
  std::filesystem::create_directories(directory);
  const FileDescriptor existing(open(path.c_str(), O_RDONLY | kOpenFlags));
  if (existing.is_open() && read_rule(existing) == rule) {
    set_permissions(existing, path, group_id, kSegmentMode);
  } else {
    write_rule(path, rule, group_id, existing.is_open());
  }
  std::optional<PartitionFile> file = open_for_reader(directory, stream);
  if (!file || file->rule_ != rule)
    throw std::runtime_error("another daemon has other partitions; give all the same configuration: path=" + path);
  unlink(get_stream_path(directory, stream, ".segment").c_str());  // From before the stream had partitions.
  return std::move(*file);
}

std::optional<PartitionFile> PartitionFile::open_for_reader(const std::string& directory, const std::string& stream) {
  PartitionFile file;
  file.path_ = get_path(directory, stream);
  file.descriptor_ = FileDescriptor(open(file.path_.c_str(), O_RDONLY | kOpenFlags));
  if (!file.descriptor_.is_open()) {
    if (errno == ENOENT) return std::nullopt;
    throw_errno("cannot open the partition file (readers must be members of segment_group): path=" + file.path_);
  }
  const struct stat status = get_file_status(file.descriptor_, file.path_);
  require_trusted_owner(status, file.path_);
  std::optional<PartitionRule> rule = read_rule(file.descriptor_);
  if (!rule || (status.st_mode & S_IWOTH) != 0)
    throw std::runtime_error("the partition file is damaged, world-writable or of another release: path=" + file.path_);
  file.rule_ = std::move(*rule);
  file.device_ = status.st_dev;
  file.inode_ = status.st_ino;
  return file;
}

void PartitionFile::remove_file(const std::string& directory, const std::string& stream) {
  unlink(get_path(directory, stream).c_str());
}

bool PartitionFile::is_current() const noexcept {
  struct stat status {};
  return lstat(path_.c_str(), &status) == 0 && status.st_dev == device_ && status.st_ino == inode_;
}

bool PartitionFile::set_demand(PartitionSet partitions) noexcept {
  partitions &= rule_.get_all_partitions();
  for (std::uint32_t index = 0; index < rule_.get_count(); ++index) {
    if (!has_partition(partitions ^ demand_, index)) continue;
    const struct flock lock = make_lock(has_partition(partitions, index) ? F_RDLCK : F_UNLCK, index);
    if (fcntl(descriptor_.get(), F_OFD_SETLK, &lock) == 0) demand_ ^= make_partition_set(index, index);
  }
  return demand_ == partitions;
}

PartitionSet PartitionFile::read_demand() const noexcept {
  PartitionSet partitions = 0;
  for (std::uint32_t index = 0; index < rule_.get_count(); ++index) {
    struct flock lock = make_lock(F_WRLCK, index);
    // An error must not make the host leave a partition.
    if (fcntl(descriptor_.get(), F_OFD_GETLK, &lock) != 0 || lock.l_type != F_UNLCK)
      partitions |= make_partition_set(index, index);
  }
  return partitions;
}

}  // namespace furlong
