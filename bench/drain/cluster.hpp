#pragma once

#include <fmt/format.h>

#include <array>
#include <fstream>

#include "common/processes.hpp"

namespace furlong::bench {

struct ClusterOptions {
  std::string program;  // The path of `furlong`.
  std::vector<std::string> network_namespaces;
  bool has_key = true;
  std::vector<int> cpus;  // At least kCpuCount.
};

// The daemons of the `deployed` scenario: lines A and B, two publishers with a mirror, and a receiver.
class DeployedCluster {
 public:
  static constexpr int kActiveHost = 0;
  static constexpr int kStandbyHost = 1;
  static constexpr int kReceiverHost = 2;
  static constexpr int kFeedHost = 3;  // It has no segment.
  static constexpr std::size_t kCpuCount = 5;
  static constexpr const char* kStream = "drain";

  explicit DeployedCluster(const ClusterOptions& options) : options_(options) {
    std::filesystem::create_directory(directory_.get_host_path(kFeedHost));
    std::ofstream(get_config_path()) << format_config("spin");
    // The recovery servers have no work, and no CPU of their own.
    const std::string server_config_path = get_directory(kFeedHost) + "/servers.toml";
    std::ofstream(server_config_path) << format_config("sleep");
    if (options.has_key) {
      const pid_t process_id = start_command(kFeedHost, {"key", "create", get_key_path()});
      waitid(P_PID, process_id, nullptr, WEXITED | WNOWAIT);
    }
    for (const int host : {kActiveHost, kStandbyHost, kReceiverHost}) {
      const std::string name = fmt::format("--host=host{}", host);
      const bool is_publisher = host != kReceiverHost;
      writer_ids_.at(host) = start_command(host, {is_publisher ? "publisher" : "receiver", get_config_path(), name});
      if (is_publisher) start_command(host, {"recovery", server_config_path, name});
    }
  }

  [[nodiscard]] std::string get_config_path() const { return get_directory(kFeedHost) + "/cluster.toml"; }
  [[nodiscard]] std::string get_directory(int host) const { return directory_.get_host_path(host); }
  [[nodiscard]] int get_writer_cpu(int host) const { return options_.cpus.at(2 * static_cast<std::size_t>(host)); }

  // Returns once the publisher or receiver of `host` has stopped.
  void pause_writer(int host) const {
    check_system_call(kill(writer_ids_.at(host), SIGSTOP) == 0, "kill");
    check_system_call(waitid(P_PID, writer_ids_.at(host), nullptr, WSTOPPED) == 0, "waitid");
  }
  void resume_writer(int host) const { check_system_call(kill(writer_ids_.at(host), SIGCONT) == 0, "kill"); }

 private:
  [[nodiscard]] std::string get_key_path() const { return get_directory(kFeedHost) + "/cluster.key"; }

  // The pauses must cause no takeover. The socket buffers are within the usual limit of a user namespace.
  [[nodiscard]] std::string format_config(std::string_view idle_strategy) const {
    std::string text = fmt::format(
        "stream = '{}'\n"
        "[network]\nmirror_group = '239.255.70.3'\nsocket_buffer_bytes = 4194304\n{}\n"
        "[failover]\ntakeover_timeout = '2s'\n"
        "[feed]\nsource = 'udp'\nline_a = '239.255.71.1:15000'\nline_b = '239.255.71.2:15001'\n"
        "sender_addresses = ['{}']\n",
        kStream, options_.has_key ? "key_file = '" + get_key_path() + "'" : "authentication = 'none'",
        Options::get_host_address(kFeedHost));
    for (const int host : {kActiveHost, kStandbyHost, kReceiverHost}) {
      text += fmt::format("[[hosts]]\nname = 'host{}'\naddress = '{}'\ndirectory = '{}'\nwriter_cpu = {}\n", host,
                          Options::get_host_address(host), get_directory(host), get_writer_cpu(host));
      text += fmt::format("idle = '{}'\n", idle_strategy);
      if (host != kReceiverHost)
        text += fmt::format("roles = ['publisher']\nsender_cpu = {}\n", options_.cpus.at(2 * host + 1));
    }
    return text;
  }

  pid_t start_command(int host, std::vector<std::string> arguments) {
    return processes_.start([&] {
      enter_network_namespace(options_.network_namespaces.at(host));
      std::vector<char*> pointers{options_.program.data()};
      for (std::string& argument : arguments) pointers.push_back(argument.data());
      pointers.push_back(nullptr);
      dup2(STDERR_FILENO, STDOUT_FILENO);
      check_system_call(execv(pointers.front(), pointers.data()) == 0, "execv: path=" + options_.program);
    });
  }

  ClusterOptions options_;
  SharedMemoryDirectory directory_{"/dev/shm"};
  ChildProcesses processes_;
  std::array<pid_t, kFeedHost> writer_ids_{};
};

}  // namespace furlong::bench
