// The roofline of the network path: paced records from one sender to emulated hosts, with no protocol, ring or reader.
// Each option is one experiment of journal/send-cost.md. Start it with scripts/with-hosts.

#include <arpa/inet.h>
#include <fmt/format.h>
#include <poll.h>
#include <sched.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <atomic>
#include <cstring>
#include <deque>
#include <map>
#include <thread>
#include <vector>

#include "common/processes.hpp"
#include "core/spin.hpp"
#include "furlong/clock.hpp"
#include "scenario/records/histogram.hpp"
#include "transport/udp/udp_socket.hpp"

namespace furlong::bench {
namespace {

constexpr Endpoint kGroup{0xEFFF'4D01, 14'600};
constexpr std::size_t kMaxDatagramSize = 1472;
constexpr std::int64_t kWarmUpNs = 300 * kMillisecondNs;

enum class ReceiveCall : std::uint8_t { kProduct, kRecvmmsg, kRecvmsg, kRecvfrom, kRecv, kPoll };
const std::map<std::string, ReceiveCall> kReceiveCalls = {
    {"product", ReceiveCall::kProduct},   {"recvmmsg", ReceiveCall::kRecvmmsg}, {"recvmsg", ReceiveCall::kRecvmsg},
    {"recvfrom", ReceiveCall::kRecvfrom}, {"recv", ReceiveCall::kRecv},         {"poll", ReceiveCall::kPoll}};

struct SocketBenchOptions {
  std::vector<std::string> network_namespaces;  // The sender's first.
  double rate = 2e6;                            // 0: unpaced.
  double seconds = 2;
  std::size_t record_size = 24;
  std::int64_t min_send_interval_ns = 0;
  int first_cpu = -1;
  int cpu_stride = 1;
  std::size_t spinning_thread_count = 0;
  std::string sender_membership = "none";
  bool is_unicast = false;
  bool is_connected = false;
  bool is_looped = false;
  bool has_no_checksum = false;
  bool has_timestamps = false;
  std::vector<ReceiveCall> receive_calls = {ReceiveCall::kRecv};
  std::int64_t poll_interval_ns = 0;
};

double get_percentile_us(const scenario::Histogram& histogram, double fraction) {
  return static_cast<double>(histogram.get_percentile_ns(fraction)) / 1000;
}

struct Record {
  std::int64_t scheduled_time_ns;
  std::int64_t send_time_ns;
};

struct Latencies {
  scenario::Histogram from_schedule;  // Of each record.
  scenario::Histogram from_send;      // From the start of each send call to its receipt; on the sender, to its return.
};

struct alignas(128) Host {
  Host(const SocketOptions& options, std::size_t call_count) : socket(options), latencies(call_count) {}
  UdpSocket socket;
  std::uint64_t record_count = 0;
  std::size_t call_index = 0;  // Into SocketBenchOptions::receive_calls and `latencies`.
  std::vector<Latencies> latencies;
  std::optional<UdpSocket> member_socket;

  Latencies& select_call(std::int64_t now_ns) {
    call_index = static_cast<std::size_t>(now_ns >> 23U) % latencies.size();
    return latencies[call_index];
  }
};

void pin_to_cpu(const SocketBenchOptions& options, std::size_t thread_index) {
  if (options.first_cpu < 0) return;
  cpu_set_t cpus;
  CPU_ZERO(&cpus);
  CPU_SET(options.first_cpu + static_cast<int>(thread_index) * options.cpu_stride, &cpus);
  sched_setaffinity(0, sizeof cpus, &cpus);
}

void spin_until(std::int64_t deadline_ns) {
  while (get_time_ns() < deadline_ns) {
  }
}

void record_arrival(const SocketBenchOptions& options, Host& host, std::span<const std::byte> bytes,
                    std::int64_t start_ns) {
  const std::int64_t now_ns = get_time_ns();
  host.record_count += bytes.size() / options.record_size;
  if (now_ns < start_ns + kWarmUpNs) return;
  Latencies& latencies = host.select_call(now_ns);
  Record record{};
  for (std::size_t offset = 0; offset < bytes.size(); offset += options.record_size) {
    std::memcpy(&record, &bytes[offset], sizeof record);
    if (options.rate == 0) break;
    latencies.from_schedule.record(now_ns - record.scheduled_time_ns);
  }
  latencies.from_send.record(now_ns - record.send_time_ns);
}

// Returns the size of what one call received into `buffer`, or -1.
ssize_t receive_once(ReceiveCall call, int descriptor, std::span<std::byte> buffer) {
  sockaddr_in source{};
  socklen_t source_size = sizeof source;
  std::array<std::uint64_t, 8> control{};
  iovec vector{buffer.data(), buffer.size()};
  std::array<mmsghdr, 2> messages{};
  mmsghdr& message = messages[0];
  message.msg_hdr = {&source, source_size, &vector, 1, control.data(), sizeof control};
  pollfd request{descriptor, POLLIN};
  switch (call) {
    case ReceiveCall::kRecvmmsg:  // A second batch is discarded, and so counts as lost.
      return recvmmsg(descriptor, messages.data(), 2, 0, nullptr) >= 1 ? ssize_t{message.msg_len} : -1;
    case ReceiveCall::kRecvmsg:
      return recvmsg(descriptor, &message.msg_hdr, 0);
    case ReceiveCall::kRecvfrom:
      return recvfrom(descriptor, buffer.data(), buffer.size(), 0, reinterpret_cast<sockaddr*>(&source), &source_size);
    case ReceiveCall::kPoll:
      return poll(&request, 1, 0) == 1 ? recvmsg(descriptor, &message.msg_hdr, 0) : -1;
    default:
      return recv(descriptor, buffer.data(), buffer.size(), 0);
  }
}

// Several receive calls alternate every 8 ms, because the placement of virtual CPUs changes from run to run.
void run_receiver(const SocketBenchOptions& options, Host& host, std::int64_t start_ns,
                  const std::atomic<bool>& is_running) {
  std::vector<std::byte> buffer(1U << 16U);
  while (is_running.load(std::memory_order_relaxed)) {
    if (options.poll_interval_ns > 0) spin_until(get_time_ns() + options.poll_interval_ns);
    const ReceiveCall call = options.receive_calls[host.call_index];
    if (call == ReceiveCall::kProduct) {
      for (const ReceivedBatch& received : host.socket.receive().batches) {
        record_arrival(options, host, received.batch.bytes, start_ns);
      }
    } else if (const ssize_t size = receive_once(call, host.socket.get_descriptor(), buffer); size > 0) {
      record_arrival(options, host, std::span(buffer).first(static_cast<std::size_t>(size)), start_ns);
    }
  }
}

// Each call sends every record that is due, which is the product's natural batching.
void run_sender(const SocketBenchOptions& options, Host& host, const Endpoint& destination, std::int64_t start_ns) {
  const std::size_t datagram_size = kMaxDatagramSize / options.record_size * options.record_size;
  std::vector<std::byte> buffer(kMaxBytesPerSend / datagram_size * datagram_size);
  const std::int64_t end_ns = start_ns + static_cast<std::int64_t>(options.seconds * kSecondNs);
  const double interval_ns = options.rate == 0 ? 0 : kSecondNs / options.rate;
  for (std::int64_t now_ns = get_time_ns(); now_ns < end_ns; now_ns = get_time_ns()) {
    std::size_t size = 0;
    for (; size < buffer.size(); size += options.record_size, ++host.record_count) {
      const Record record{start_ns + static_cast<std::int64_t>(static_cast<double>(host.record_count) * interval_ns),
                          now_ns};
      if (record.scheduled_time_ns > now_ns) break;
      std::memcpy(&buffer[size], &record, sizeof record);
    }
    if (size == 0) continue;
    if (options.is_connected && size <= datagram_size) {
      send(host.socket.get_descriptor(), buffer.data(), size, 0);
    } else {
      host.socket.send(destination, {std::span(buffer).first(size), datagram_size});
    }
    host.select_call(now_ns).from_send.record(get_time_ns() - now_ns);
    if (options.min_send_interval_ns > 0) spin_until(now_ns + options.min_send_interval_ns);
  }
}

void enable_option(const Host& host, int option) {
  const int value = 1;
  setsockopt(host.socket.get_descriptor(), SOL_SOCKET, option, &value, sizeof value);
}

std::deque<Host> create_hosts(const SocketBenchOptions& options) {
  std::deque<Host> hosts;
  for (std::size_t index = 0; index < options.network_namespaces.size(); ++index) {
    enter_network_namespace(options.network_namespaces[index]);
    const std::uint32_t address = ntohl(inet_addr(Options::get_host_address(static_cast<int>(index)).c_str()));
    hosts.emplace_back(SocketOptions{.host_address = address,
                                     .local_endpoint = index == 0 || options.is_unicast ? Endpoint{address, 0} : kGroup,
                                     .is_multicast_looped = options.is_looped,
                                     .receive_buffer_bytes = 4 << 20,
                                     .send_buffer_bytes = 4 << 20},
                       options.receive_calls.size());
    if (index == 0 && options.sender_membership != "none") {
      const bool is_blocked = options.sender_membership == "blocked";
      hosts[0].member_socket.emplace(
          SocketOptions{.host_address = address, .local_endpoint = kGroup, .is_own_source_blocked = is_blocked});
    }
    if (options.has_timestamps) enable_option(hosts.back(), SO_TIMESTAMPNS);
  }
  if (options.has_no_checksum) enable_option(hosts[0], SO_NO_CHECK);
  return hosts;
}

void print_results(const SocketBenchOptions& options, const std::deque<Host>& hosts, std::size_t call_index) {
  const Latencies* worst = &hosts[1].latencies[call_index];
  std::uint64_t min_record_count = hosts[0].record_count;
  for (std::size_t index = 1; index < hosts.size(); ++index) {
    min_record_count = std::min(min_record_count, hosts[index].record_count);
    const Latencies& latencies = hosts[index].latencies[call_index];
    if (get_percentile_us(latencies.from_schedule, 0.5) > get_percentile_us(worst->from_schedule, 0.5))
      worst = &latencies;
  }
  fmt::print("rate={:.2f}M/s lost={} send_call_p50={:.2f}us one_way_p50={:.2f}us",
             static_cast<double>(min_record_count) / options.seconds / 1e6, hosts[0].record_count - min_record_count,
             get_percentile_us(hosts[0].latencies[call_index].from_send, 0.5),
             get_percentile_us(worst->from_send, 0.5));
  if (options.rate > 0) {
    const scenario::Histogram& latency = worst->from_schedule;
    fmt::print(" p50={:.2f}us p90={:.2f}us p99.9={:.1f}us", get_percentile_us(latency, 0.5),
               get_percentile_us(latency, 0.9), get_percentile_us(latency, 0.999));
  }
  fmt::print("\n");
}

void run_benchmark(const SocketBenchOptions& options) {
  std::deque<Host> hosts = create_hosts(options);
  const Endpoint destination = hosts[1].socket.get_local_endpoint();
  if (options.is_connected) {
    const sockaddr_in address = to_socket_address(destination);
    if (connect(hosts[0].socket.get_descriptor(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) {
      throw std::system_error(errno, std::generic_category(), "connect failed");
    }
  }
  const std::int64_t start_ns = get_time_ns() + 200 * kMillisecondNs;
  std::atomic<bool> is_running = true;
  {
    std::vector<std::jthread> threads;
    for (std::size_t index = 1; index < hosts.size(); ++index) {
      threads.emplace_back([&, index] {
        pin_to_cpu(options, index);
        run_receiver(options, hosts[index], start_ns, is_running);
      });
    }
    for (std::size_t index = 0; index < options.spinning_thread_count; ++index) {
      threads.emplace_back([&, index] {
        pin_to_cpu(options, hosts.size() + index);
        while (is_running.load(std::memory_order_relaxed)) pause_cpu();
      });
    }
    pin_to_cpu(options, 0);
    spin_until(start_ns);
    run_sender(options, hosts[0], destination, start_ns);
    spin_until(get_time_ns() + 50 * kMillisecondNs);
    is_running = false;
  }
  for (std::size_t index = 0; index < options.receive_calls.size(); ++index) print_results(options, hosts, index);
}

void add_options(CLI::App& app, SocketBenchOptions& options) {
  app.option_defaults()->always_capture_default();
  app.add_option("--namespaces", options.network_namespaces, "Set by scripts/with-hosts")
      ->delimiter(',')
      ->required()
      ->expected(2, 251);
  app.add_option("--rate", options.rate, "Records a second; 0 is unpaced")->check(CLI::NonNegativeNumber);
  app.add_option("--seconds", options.seconds)->check(CLI::Range(0.5, 60.0));
  app.add_option("--record-bytes", options.record_size)->check(CLI::Range(sizeof(Record), kMaxDatagramSize));
  app.add_option("--min-send-interval-ns", options.min_send_interval_ns);
  app.add_option("--first-cpu", options.first_cpu, "The sender's CPU; receivers follow. -1: not pinned");
  app.add_option("--cpu-stride", options.cpu_stride, "The distance between consecutive threads' CPUs");
  app.add_option("--spinning-threads", options.spinning_thread_count, "Idle threads that occupy CPUs, as readers do")
      ->check(CLI::Range(0, 1000));
  app.add_option("--sender-membership", options.sender_membership, "How the sending host joins its own group")
      ->check(CLI::IsMember({"none", "joined", "blocked"}));
  app.add_flag("--unicast", options.is_unicast, "Send to the first host only");
  app.add_flag("--connected", options.is_connected);
  app.add_flag("--multicast-loop", options.is_looped);
  app.add_flag("--no-checksum", options.has_no_checksum, "SO_NO_CHECK, which UDP_SEGMENT refuses");
  app.add_flag("--timestamps", options.has_timestamps,
               "SO_TIMESTAMPNS, for which the `product` call has no control buffer");
  app.add_option("--receive-calls", options.receive_calls,
                 "Each gets a line of output; `product` is UdpSocket::receive")
      ->transform(CLI::CheckedTransformer(kReceiveCalls));
  app.add_option("--poll-interval-ns", options.poll_interval_ns, "A receiver's delay before each receive call");
}

}  // namespace
}  // namespace furlong::bench

int main(int argument_count, char** arguments) try {
  furlong::bench::SocketBenchOptions options;
  CLI::App app("One-way latency and maximum rate of plain UDP multicast between network namespaces");
  furlong::bench::add_options(app, options);
  CLI11_PARSE(app, argument_count, arguments);
  furlong::bench::run_benchmark(options);
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
