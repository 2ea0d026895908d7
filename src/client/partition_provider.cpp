#include "client/partition_provider.hpp"

#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <stdexcept>

#include "client/segment_attachment.hpp"
#include "core/stream_name.hpp"
#include "segment/partition_file.hpp"

namespace furlong {
namespace {

class HostSegmentProvider final : public FileSegmentProvider {
 public:
  HostSegmentProvider(const std::string& directory, const std::string& name, std::optional<std::uint64_t> rule_hash)
      : FileSegmentProvider(directory, name, rule_hash), directory_(directory), name_(name) {}

  // A subscriber calls it whenever it is not live, and so renews its demand after a daemon has replaced the file.
  std::optional<SegmentView> find_new_segment() override {
    if (const std::string_view stream = get_whole_stream_name(name_); stream != name_) {
      if (!file_ || !file_->is_current()) file_ = PartitionFile::open_for_reader(directory_, std::string(stream));
      const std::uint32_t partition = get_partition_index(name_);
      if (file_ && partition >= file_->get_rule().get_count()) {
        throw std::runtime_error("the stream has no such partition: stream=" + name_ +
                                 " partition_count=" + std::to_string(file_->get_rule().get_count()));
      }
      if (file_) file_->set_demand(make_partition_set(partition, partition));
    }
    return FileSegmentProvider::find_new_segment();
  }
  [[nodiscard]] bool has_statistics_directory() const noexcept override { return true; }

 private:
  std::string directory_;
  std::string name_;
  std::optional<PartitionFile> file_;
};

class HostPartitionProvider final : public PartitionProvider {
 public:
  HostPartitionProvider(std::string directory, std::string stream)
      : directory_(std::move(directory)), stream_(std::move(stream)) {}

  std::optional<PartitionRule> find_new_rule(std::int64_t now_ns) override {
    if (now_ns < next_check_ns_) return std::nullopt;
    next_check_ns_ = now_ns + SegmentAttachment::kCheckIntervalNs;
    if (file_ && file_->is_current()) return std::nullopt;
    file_ = PartitionFile::open_for_reader(directory_, stream_);
    if (file_) return file_->get_rule();
    const bool has_one_segment = access(get_stream_path(directory_, stream_, ".segment").c_str(), F_OK) == 0;
    return has_one_segment ? std::optional(PartitionRule()) : std::nullopt;
  }
  std::unique_ptr<SegmentProvider> open_partition(const PartitionRule& rule, std::uint32_t partition) override {
    return std::make_unique<HostSegmentProvider>(directory_, get_segment_name(stream_, rule, partition),
                                                 rule.get_hash());
  }

 private:
  std::string directory_;
  std::string stream_;
  std::optional<PartitionFile> file_;
  std::int64_t next_check_ns_ = kNoTimeNs;
};

}  // namespace

std::string get_segment_name(const std::string& stream, const PartitionRule& rule, std::uint32_t partition) {
  return rule.get_count() == 1 ? stream : get_partition_name(stream, partition);
}

std::uint32_t get_partition_index(std::string_view segment_name) noexcept {
  const std::size_t offset = std::min(get_whole_stream_name(segment_name).size() + 1, segment_name.size());
  std::uint32_t index = 0;
  std::from_chars(segment_name.data() + offset, segment_name.data() + segment_name.size(), index);
  return index;
}

std::unique_ptr<PartitionProvider> make_host_partition_provider(const std::string& directory,
                                                                const std::string& stream) {
  if (get_whole_stream_name(stream) != stream) return nullptr;
  return std::make_unique<HostPartitionProvider>(directory, stream);
}

std::unique_ptr<SegmentProvider> make_host_segment_provider(const std::string& directory, const std::string& stream) {
  return std::make_unique<HostSegmentProvider>(directory, stream, std::nullopt);
}

}  // namespace furlong
