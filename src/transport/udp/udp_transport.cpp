#include "transport/udp/udp_transport.hpp"

#include <pthread.h>

#include <algorithm>

#include "furlong/clock.hpp"
#include "os/blocked_signals.hpp"

namespace furlong {

UdpTransport::UdpTransport(std::vector<std::unique_ptr<UdpSocket>> sockets, std::vector<GroupRoute> routes)
    : sockets_(std::move(sockets)), routes_(std::move(routes)) {
  for (const GroupRoute& route : routes_) route.socket->share_statistics(get_control_socket());
  for (const auto& socket : sockets_) {
    if (socket) poll_requests_.push_back({socket->get_descriptor(), POLLIN});
  }
}

UdpTransport::~UdpTransport() {
  requested_membership_ = Membership::kClosed;
  requested_membership_.notify_one();
}

void UdpTransport::start_membership_thread() {
  const BlockedSignals blocked_signals;
  membership_thread_ = std::jthread([this, membership = requested_membership_.load()]() mutable {
    pthread_setname_np(pthread_self(), "furlong-groups");
    while (membership != Membership::kClosed) {
      apply_membership(membership);
      requested_membership_.wait(membership);
      membership = requested_membership_;
    }
  });
}

UdpSocket& UdpTransport::redirect_channel(Channel channel, DatagramQueue& queue) noexcept {
  redirected_channel_ = channel;
  queue_ = &queue;
  return *find_socket(channel);
}

UdpSocket* UdpTransport::find_socket(Channel channel) const noexcept {
  const auto index = static_cast<std::size_t>(channel);
  return index < sockets_.size() ? sockets_[index].get() : nullptr;
}

std::size_t UdpTransport::send(const Endpoint& destination, const DatagramBatch& batch) noexcept {
  const auto route = std::ranges::find(routes_, destination.address, &GroupRoute::group);
  return (route != routes_.end() ? route->socket : sockets_.front())->send(destination, batch);
}

ReceiveResult UdpTransport::receive(Channel channel) noexcept {
  if (is_redirected(channel)) return queue_->receive();
  UdpSocket* const socket = find_socket(channel);
  return socket != nullptr ? socket->receive() : ReceiveResult{};
}

bool UdpTransport::has_spare_receive_buffer(Channel channel) const noexcept {
  if (is_redirected(channel)) return queue_->is_half_empty();
  const UdpSocket* const socket = find_socket(channel);
  return socket == nullptr || socket->has_spare_receive_buffer();
}

void UdpTransport::join_groups() noexcept {
  constexpr int kMaxDiscardCallCount = 4096;  // A flood of a unicast port must not stop the thread.
  for (std::size_t index = 1; index < sockets_.size(); ++index) {
    for (int count = 0; count < kMaxDiscardCallCount && !receive(static_cast<Channel>(index)).is_drained;) ++count;
  }
  request_membership(Membership::kJoined);
}

void UdpTransport::leave_groups() noexcept { request_membership(Membership::kLeft); }

void UdpTransport::request_membership(Membership membership) noexcept {
  requested_membership_ = membership;
  if (membership_thread_.joinable()) {
    requested_membership_.notify_one();
  } else {
    apply_membership(membership);
  }
}

void UdpTransport::apply_membership(Membership membership) noexcept {
  for (const auto& socket : sockets_) {
    if (socket) socket->get_binding().set_membership(membership == Membership::kJoined);
  }
}

void UdpTransport::follow_interfaces() noexcept {
  for (const auto& socket : sockets_) {
    if (socket) socket->get_binding().follow_interface();
  }
  for (const GroupRoute& route : routes_) route.socket->get_binding().follow_interface();
}

void UdpTransport::update_group_sources(
    const std::function<std::vector<std::uint32_t>(std::uint32_t)>& get_sources) noexcept {
  for (const auto& socket : sockets_) {
    if (!socket) continue;
    const std::uint32_t address = socket->get_local_endpoint().address;
    if (is_source_specific_group(address)) socket->get_binding().set_source_addresses(get_sources(address));
  }
}

void UdpTransport::wait_for_datagram(std::int64_t timeout_ns) noexcept {
  timeout_ns = std::max<std::int64_t>(timeout_ns, 0);
  const timespec timeout{timeout_ns / kSecondNs, timeout_ns % kSecondNs};
  ppoll(poll_requests_.data(), poll_requests_.size(), &timeout, nullptr);
}

}  // namespace furlong
