// Records when each part of a UDP feed arrived at this host, from the kernel's receive timestamps.

#include <linux/filter.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/ip.h>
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

// Accepts the UDP packets to `endpoint`, whose address 0.0.0.0 matches every destination.
std::array<sock_filter, 9> make_endpoint_filter(const sockaddr_in& endpoint) {
  const std::uint32_t address = ntohl(endpoint.sin_addr.s_addr);
  return {{
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, offsetof(iphdr, protocol)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, IPPROTO_UDP, 0, 6),
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, sizeof(iphdr) + offsetof(udphdr, dest)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, ntohs(endpoint.sin_port), 0, 4),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(iphdr, daddr)),
      BPF_STMT(BPF_ALU | BPF_AND | BPF_K, address != 0 ? UINT32_MAX : 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, address, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, UINT32_MAX),
      BPF_STMT(BPF_RET | BPF_K, 0),
  }};
}

// The datagrams of a batch have one size, except for the last. The second starts where the stream id recurs.
FeedDatagramHeader read_last_header(std::span<const std::byte> batch) {
  const auto stream_id = batch.subspan(offsetof(WireHeader, stream_id), sizeof(WireHeader::stream_id));
  const auto rest = batch.subspan(sizeof(FeedDatagramHeader));
  const auto* const next =
      static_cast<const std::byte*>(memmem(rest.data(), rest.size(), stream_id.data(), stream_id.size()));
  const std::size_t datagram_size = next != nullptr ? next - stream_id.data() : batch.size();
  return read_unaligned<FeedDatagramHeader>(
      batch, (batch.size() - sizeof(FeedDatagramHeader)) / datagram_size * datagram_size);
}

// A packet socket leaves the publisher's socket alone on its group. With a second UDP socket there, the kernel would
// allocate a route for each datagram, and free those in batches that stall the receiving CPU for milliseconds.
class LineTap {
 public:
  explicit LineTap(const std::string& endpoint) : socket_(socket(AF_PACKET, SOCK_DGRAM | SOCK_NONBLOCK, 0)) {
    check_call(socket_.is_open(), "socket(AF_PACKET)");
    std::array filter = make_endpoint_filter(parse_endpoint(endpoint));
    check_call(set_option(SOL_SOCKET, SO_ATTACH_FILTER, sock_fprog{filter.size(), filter.data()}) &&
                   set_option(SOL_SOCKET, SO_TIMESTAMPNS, 1) &&
                   (set_option(SOL_SOCKET, SO_RCVBUFFORCE, kReceiveBufferBytes) ||
                    set_option(SOL_SOCKET, SO_RCVBUF, kReceiveBufferBytes)),
               "setsockopt");
    // The socket receives nothing before it has a protocol. With this one, it gets incoming packets only.
    const sockaddr_ll link{.sll_family = AF_PACKET, .sll_protocol = htons(ETH_P_IP)};
    check_call(bind(socket_.get(), reinterpret_cast<const sockaddr*>(&link), sizeof(link)) == 0,
               "binding line=" + endpoint);
  }

  void record_arrivals(std::int64_t wall_clock_offset_ns, TimeSamples& samples) const {
    std::array<std::byte, kMaxBytesPerSend> batch;
    while (true) {
      std::array<char, sizeof(iphdr) + sizeof(udphdr)> prefix{};
      std::array<iovec, 2> buffers{{{prefix.data(), prefix.size()}, {batch.data(), batch.size()}}};
      alignas(cmsghdr) std::array<char, 128> control{};
      msghdr message{.msg_iov = buffers.data(),
                     .msg_iovlen = buffers.size(),
                     .msg_control = control.data(),
                     .msg_controllen = control.size()};
      const ssize_t result = recvmsg(socket_.get(), &message, 0);
      if (result < 0) return;
      if (static_cast<std::size_t>(result) <= prefix.size() + sizeof(FeedDatagramHeader)) continue;
      const auto header = read_unaligned<FeedDatagramHeader>(batch);
      const FeedDatagramHeader last = read_last_header(std::span(batch).first(result - prefix.size()));
      for (cmsghdr* item = CMSG_FIRSTHDR(&message); item != nullptr; item = CMSG_NXTHDR(&message, item)) {
        if (item->cmsg_level != SOL_SOCKET || item->cmsg_type != SCM_TIMESTAMPNS) continue;
        timespec time{};
        std::memcpy(&time, CMSG_DATA(item), sizeof(time));
        samples.record_time(header.first_sequence, last.first_sequence + last.update_count - 1,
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
  CLI::App app("Records the arrival times of a UDP feed at this host, until SIGTERM");
  app.add_option("--line", endpoints, "GROUP:PORT, or 0.0.0.0:PORT for a unicast line")->required();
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
