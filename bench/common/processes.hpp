#pragma once

#include <fcntl.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <chrono>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <functional>
#include <span>
#include <system_error>
#include <thread>
#include <vector>

#include "common/options.hpp"
#include "furlong/clock.hpp"

namespace furlong::bench {

inline void check_system_call(bool is_successful, const std::string& name) {
  if (!is_successful) throw std::system_error(errno, std::generic_category(), name + " failed");
}

// Child processes, which end with this object or with this process.
class ChildProcesses {
 public:
  ChildProcesses() = default;
  ChildProcesses(const ChildProcesses&) = delete;
  ChildProcesses& operator=(const ChildProcesses&) = delete;
  ~ChildProcesses() {
    for (const pid_t process_id : process_ids_) kill(process_id, SIGKILL);
    for (const pid_t process_id : process_ids_) waitpid(process_id, nullptr, 0);
  }

  pid_t start(const std::function<void()>& body) {
    const pid_t process_id = fork();
    check_system_call(process_id >= 0, "fork");
    if (process_id != 0) return process_ids_.emplace_back(process_id);
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    try {
      body();
    } catch (const std::exception& error) {
      std::fprintf(stderr, "child process failed: %s\n", error.what());
      _exit(1);
    }
    _exit(0);
  }

 private:
  std::vector<pid_t> process_ids_;
};

// Value-initialized objects that child processes share. They last until the process exits.
template <typename Value>
std::span<Value> allocate_shared(std::size_t count) {
  void* const memory =
      mmap(nullptr, (count + 1) * sizeof(Value), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  check_system_call(memory != MAP_FAILED, "mmap");
  std::uninitialized_value_construct_n(static_cast<Value*>(memory), count);
  return {static_cast<Value*>(memory), count};
}

class SharedMemoryDirectory {
 public:
  explicit SharedMemoryDirectory(const std::string& parent) : path_(parent + "/furlong-bench-XXXXXX") {
    check_system_call(mkdtemp(path_.data()) != nullptr, "mkdtemp: path=" + path_);
  }
  SharedMemoryDirectory(const SharedMemoryDirectory&) = delete;
  SharedMemoryDirectory& operator=(const SharedMemoryDirectory&) = delete;
  ~SharedMemoryDirectory() {
    std::error_code ignored;
    std::filesystem::remove_all(path_, ignored);
  }

  [[nodiscard]] std::string get_host_path(int host) const { return path_ + "/host" + std::to_string(host); }

 private:
  std::string path_;
};

inline void enter_network_namespace(const std::string& path) {
  const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  check_system_call(descriptor >= 0 && setns(descriptor, CLONE_NEWNET) == 0, "setns: path=" + path);
  close(descriptor);
}

inline void enter_host_namespace(const Options& options, int host) {
  if (!options.network_namespaces.empty()) enter_network_namespace(options.network_namespaces.at(host));
}

inline void wait_until(const std::string& description, const std::function<bool()>& is_done) {
  const std::int64_t deadline_ns = get_time_ns() + 20 * kSecondNs;
  while (!is_done()) {
    if (get_time_ns() > deadline_ns) throw std::runtime_error("timeout while waiting for " + description);
  }
}

}  // namespace furlong::bench
