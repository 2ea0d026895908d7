#pragma once

#include <sys/types.h>

#include <optional>
#include <string>

#include "core/partition_rule.hpp"
#include "os/mapping.hpp"

namespace furlong {

// <directory>/furlong-<stream>.partitions, which exists while a host's daemons have the stream with several partitions.
// It is complete before it gets its name, and never changes: another rule replaces the file.
//
// Readers learn the rule from it. A reader also states its demand for partition i by a shared lock on byte i. It thus
// writes nothing, no call waits for a lock, and the kernel ends the demand of a process that exits.
class PartitionFile {
 public:
  // Keeps a file that has the same rule, with its readers' locks. An empty `group` means the process's own.
  // Throws std::runtime_error.
  [[nodiscard]] static PartitionFile open_for_daemon(const std::string& directory, const std::string& stream,
                                                     const PartitionRule& rule, const std::string& group);
  // Empty if the file does not exist. Throws std::runtime_error if it is not a readable partition file.
  [[nodiscard]] static std::optional<PartitionFile> open_for_reader(const std::string& directory,
                                                                    const std::string& stream);
  static void remove_file(const std::string& directory, const std::string& stream);

  [[nodiscard]] const PartitionRule& get_rule() const noexcept { return rule_; }
  // False once the path was removed or names another file. One system call.
  [[nodiscard]] bool is_current() const noexcept;

  // Replaces this object's demand, with one system call for each change. Returns false if the kernel refused a lock;
  // the next call tries that one again. A child of fork shares the demand, since a reader may move there.
  bool set_demand(PartitionSet partitions) noexcept;
  // The union of all other objects' demands. One system call for each partition.
  [[nodiscard]] PartitionSet read_demand() const noexcept;

 private:
  PartitionFile() = default;

  std::string path_;
  FileDescriptor descriptor_;
  dev_t device_ = 0;
  ino_t inode_ = 0;
  PartitionRule rule_;
  PartitionSet demand_ = 0;
};

}  // namespace furlong
