// Records when each part of a multicast feed arrived at this host, from the kernel's receive timestamps.

#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/udp.h>
#include <sys/socket.h>

#include <CLI/CLI.hpp>
#include <cstring>
#include <iostream>
#include <system_error>
#include <thread>

#include "feed/live/live_format.hpp"
#include "os/mapping.hpp"
#include "scenario/records/process.hpp"
#include "scenario/records/time_samples.hpp"

namespace furlong::scenario {
namespace {

// A blocking receive would make the feed's sender wake this process.
constexpr std::chrono::milliseconds kPollInterval{2};
constexpr int kReceiveBufferBytes = 256 << 20;

void check_call(bool has_succeeded, const std::string& description) {
  if (!has_succeeded) throw std::system_error(errno, std::generic_category(), description + " failed");
}

class LineTap {
 public:
  explicit LineTap(const std::string& endpoint) : socket_(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0)) {
    check_call(socket_.is_open(), "socket");
    const sockaddr_in address = parse_endpoint(endpoint);
    check_call(set_option(SOL_SOCKET, SO_REUSEADDR, 1) && set_option(SOL_SOCKET, SO_TIMESTAMPNS, 1) &&
                   set_option(SOL_UDP, UDP_GRO, 1) &&
                   (set_option(SOL_SOCKET, SO_RCVBUFFORCE, kReceiveBufferBytes) ||
                    set_option(SOL_SOCKET, SO_RCVBUF, kReceiveBufferBytes)),
               "setsockopt");
    check_call(bind(socket_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0 &&
                   set_option(IPPROTO_IP, IP_ADD_MEMBERSHIP, ip_mreq{.imr_multiaddr = address.sin_addr}),
               "joining line=" + endpoint);
  }

  // Reads only the first header of each batch. The datagrams of a batch have one size, except for the last.
  void record_arrivals(std::int64_t wall_clock_offset_ns, TimeSamples& samples) const {
    while (true) {
      FeedDatagramHeader header;
      iovec buffer{&header, sizeof(header)};
      alignas(cmsghdr) std::array<char, 128> control{};
      msghdr message{
          .msg_iov = &buffer, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
      const ssize_t result = recvmsg(socket_.get(), &message, MSG_TRUNC);
      if (result < 0) return;
      const auto size = static_cast<std::size_t>(result);
      if (size <= sizeof(header)) continue;
      const std::size_t datagram_count = (size - 1) / get_feed_datagram_size(header.update_count) + 1;
      const std::size_t update_count = (size - datagram_count * sizeof(header)) / sizeof(Update);
      for (cmsghdr* item = CMSG_FIRSTHDR(&message); item != nullptr; item = CMSG_NXTHDR(&message, item)) {
        if (item->cmsg_level != SOL_SOCKET || item->cmsg_type != SCM_TIMESTAMPNS) continue;
        timespec time{};
        std::memcpy(&time, CMSG_DATA(item), sizeof(time));
        samples.record_time(header.first_sequence, header.first_sequence + update_count - 1,
                            time.tv_sec * kSecondNs + time.tv_nsec - wall_clock_offset_ns);
      }
    }
  }

  [[nodiscard]] std::uint32_t get_drop_count() const {
    std::array<std::uint32_t, SK_MEMINFO_VARS> values{};
    socklen_t size = sizeof(values);
    check_call(getsockopt(socket_.get(), SOL_SOCKET, SO_MEMINFO, values.data(), &size) == 0, "SO_MEMINFO");
    return values[SK_MEMINFO_DROPS];
  }

 private:
  template <typename Value>
  [[nodiscard]] bool set_option(int level, int name, const Value& value) const {
    return setsockopt(socket_.get(), level, name, &value, sizeof(value)) == 0;
  }

  FileDescriptor socket_;
};

int run_command(int argument_count, char** arguments) {
  std::string record_path;
  std::vector<std::string> endpoints;
  std::int64_t clock_offset_ns = 0;
  CLI::App app("Records the arrival times of a multicast feed at this host, until SIGTERM");
  app.add_option("--line", endpoints, "GROUP:PORT")->required();
  app.add_option("--record", record_path, "The record file to create")->required();
  app.add_option("--clock-offset-ns", clock_offset_ns, "This process's clock minus the oracle's");
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  }
  const std::atomic<bool>& is_stop_requested = install_stop_flag();
  const std::vector<LineTap> lines(endpoints.begin(), endpoints.end());
  TimeSamples samples(true);
  RecordWriter<TapHeader> records(record_path, {});
  while (!is_stop_requested) {
    std::this_thread::sleep_for(kPollInterval);
    const std::int64_t wall_clock_offset_ns = measure_wall_clock_offset_ns() + clock_offset_ns;
    for (const LineTap& line : lines) line.record_arrivals(wall_clock_offset_ns, samples);
  }
  std::uint32_t drop_count = 0;
  for (const LineTap& line : lines) drop_count += line.get_drop_count();
  // A dropped first copy would make an arrival seem later, and its latency lower.
  if (drop_count == 0) samples.append_to(records);
  std::cout << "drop_count=" << drop_count << '\n';
  return 0;
}

}  // namespace
}  // namespace furlong::scenario

int main(int argc, char** argv) { return furlong::scenario::run_program(furlong::scenario::run_command, argc, argv); }
