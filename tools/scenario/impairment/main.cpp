// Forwards Ethernet frames from one interface to another with delay, a rate limit, reordering and duplication. The
// scenario runner diverts a host's traffic through it for the duration of such a fault. A queueing discipline in the
// kernel would run on the sender's core, and delay every other host.

#include <arpa/inet.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>

#include <CLI/CLI.hpp>
#include <array>
#include <cstring>
#include <iostream>
#include <system_error>

#include "delay_queue.hpp"
#include "furlong/clock.hpp"

namespace furlong::impairment {
namespace {

constexpr int kSocketBufferBytes = 64 << 20;
constexpr std::size_t kMaxFrameBytes = 128 << 10;
constexpr int kMaxFramesPerRead = 64;
constexpr std::size_t kOffloadHeaderSize = 10;  // Of struct virtio_net_hdr.

void check_success(bool is_success, const std::string& operation) {
  if (!is_success) throw std::system_error(errno, std::generic_category(), operation);
}

bool set_option(int descriptor, int level, int option, unsigned value) {
  return setsockopt(descriptor, level, option, &value, sizeof(value)) == 0;
}

// PACKET_VNET_HDR prefixes each frame with its offload state, so a UDP_SEGMENT send stays one frame.
// With protocol 0 the socket receives nothing.
int open_packet_socket(const std::string& interface_name, std::uint16_t protocol) {
  const int descriptor = socket(AF_PACKET, SOCK_RAW, 0);
  check_success(descriptor >= 0, "socket(AF_PACKET)");
  check_success(set_option(descriptor, SOL_PACKET, PACKET_VNET_HDR, 1), "PACKET_VNET_HDR");
  // The forced options need a capability that a user namespace lacks.
  for (const int option : {SO_RCVBUF, SO_RCVBUFFORCE, SO_SNDBUF, SO_SNDBUFFORCE}) {
    set_option(descriptor, SOL_SOCKET, option, kSocketBufferBytes);
  }
  const sockaddr_ll address{.sll_family = AF_PACKET,
                            .sll_protocol = htons(protocol),
                            .sll_ifindex = static_cast<int>(if_nametoindex(interface_name.c_str()))};
  check_success(address.sll_ifindex != 0, "interface=" + interface_name);
  check_success(bind(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0,
                "bind interface=" + interface_name);
  return descriptor;
}

void wait_for_input(int descriptor, std::optional<std::int64_t> deadline_ns) {
  const std::int64_t timeout_ns = deadline_ns ? std::max<std::int64_t>(*deadline_ns - get_time_ns(), 0) : kSecondNs;
  const timespec timeout{.tv_sec = timeout_ns / kSecondNs, .tv_nsec = timeout_ns % kSecondNs};
  pollfd request{.fd = descriptor, .events = POLLIN};
  ppoll(&request, 1, &timeout, nullptr);
}

// Returns the frame's size, or -1 if none is waiting. With SO_TIMESTAMPNS, arrival_ns precedes the time in the socket.
ssize_t receive_frame(int descriptor, std::span<std::byte> buffer, std::int64_t& arrival_ns) {
  iovec vector{buffer.data(), buffer.size()};
  alignas(cmsghdr) std::array<std::byte, CMSG_SPACE(sizeof(timespec))> control{};
  msghdr message{.msg_iov = &vector, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
  const ssize_t size = recvmsg(descriptor, &message, MSG_DONTWAIT);
  check_success(size >= 0 || errno == EAGAIN, "recvmsg");
  arrival_ns = get_time_ns();
  if (size >= 0 && message.msg_controllen != 0) {
    timespec arrival{};
    timespec now{};
    std::memcpy(&arrival, &control[CMSG_LEN(0)], sizeof(arrival));
    clock_gettime(CLOCK_REALTIME, &now);
    arrival_ns -= (now.tv_sec - arrival.tv_sec) * kSecondNs + now.tv_nsec - arrival.tv_nsec;
  }
  return size;
}

[[noreturn]] void forward_frames(int input_descriptor, int output_descriptor, const Impairment& impairment) {
  // Otherwise a preemption of this process would leave the link idle, and then overflow its queue.
  if (impairment.bytes_per_second != 0 || impairment.rate_factor != 0)
    check_success(set_option(input_descriptor, SOL_SOCKET, SO_TIMESTAMPNS, 1), "SO_TIMESTAMPNS");
  DelayQueue queue(impairment);
  std::vector<std::byte> buffer(kMaxFrameBytes);
  while (true) {
    wait_for_input(input_descriptor, queue.get_next_release_time_ns());
    for (int frame_index = 0; frame_index < kMaxFramesPerRead; ++frame_index) {
      std::int64_t arrival_ns = 0;
      const ssize_t size = receive_frame(input_descriptor, buffer, arrival_ns);
      if (size < 0) break;
      queue.push_frame(std::span(buffer).first(size), arrival_ns);
    }
    while (const auto frame = queue.pop_due_frame(get_time_ns())) {
      // ENOBUFS is loss in the network, such as a full backlog queue.
      check_success(send(output_descriptor, frame->data(), frame->size(), 0) >= 0 || errno == ENOBUFS, "send");
    }
  }
}

int run_forwarder(int argument_count, char** arguments) {
  std::string input_interface;
  std::string output_interface;
  unsigned mark = 0;
  Impairment impairment{.prefix_size = kOffloadHeaderSize};
  CLI::App app("Forwards IPv4 frames with delay, a rate limit, reordering and duplication until it is killed");
  app.add_option("--input", input_interface, "Interface to read")->required();
  app.add_option("--output", output_interface, "Interface to write")->required();
  app.add_option("--mark", mark, "SO_MARK of the written frames");
  app.add_option("--delay-ns", impairment.delay_ns)->check(CLI::NonNegativeNumber);
  app.add_option("--bytes-per-second", impairment.bytes_per_second)->check(CLI::NonNegativeNumber);
  app.add_option("--rate-factor", impairment.rate_factor)->check(CLI::NonNegativeNumber);
  app.add_option("--queue-ns", impairment.queue_ns)->check(CLI::NonNegativeNumber);
  app.add_option("--reorder-probability", impairment.reorder_probability)->check(CLI::Range(0.0, 1.0));
  app.add_option("--reorder-delay-ns", impairment.reorder_delay_ns)->check(CLI::NonNegativeNumber);
  app.add_option("--duplicate-probability", impairment.duplicate_probability)->check(CLI::Range(0.0, 1.0));
  app.add_option("--seed", impairment.seed);
  CLI11_PARSE(app, argument_count, arguments);

  prctl(PR_SET_TIMERSLACK, 1);
  const int output_descriptor = open_packet_socket(output_interface, 0);
  check_success(set_option(output_descriptor, SOL_SOCKET, SO_MARK, mark), "SO_MARK");
  forward_frames(open_packet_socket(input_interface, ETH_P_IP), output_descriptor, impairment);
}

}  // namespace
}  // namespace furlong::impairment

int main(int argument_count, char** arguments) {
  try {
    return furlong::impairment::run_forwarder(argument_count, arguments);
  } catch (const std::exception& error) {
    std::cerr << "furlong_impairment: " << error.what() << '\n';
    return 1;
  }
}
