#pragma once

#include <memory>
#include <mutex>

#include "config/config.hpp"

namespace furlong {

// The cluster file that a daemon runs with: that of its start, or of the last reload that it applied. Thread-safe.
class RunningFile {
 public:
  explicit RunningFile(std::shared_ptr<const ClusterFile> file) noexcept : file_(std::move(file)) {}

  [[nodiscard]] std::shared_ptr<const ClusterFile> get_file() const {
    const std::scoped_lock lock(mutex_);
    return file_;
  }
  void set_file(std::shared_ptr<const ClusterFile> file) {
    const std::scoped_lock lock(mutex_);
    file_.swap(file);
  }

 private:
  mutable std::mutex mutex_;
  std::shared_ptr<const ClusterFile> file_;
};

}  // namespace furlong
