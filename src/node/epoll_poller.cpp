#include "node/epoll_poller.hpp"

#include <poll.h>
#include <sys/eventfd.h>

#include <array>
#include <utility>

namespace furlong {

EpollPoller::EpollPoller(const ChannelSockets& shared_sockets)
    : epoll_descriptor_(epoll_create1(EPOLL_CLOEXEC)), interrupt_descriptor_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  if (!epoll_descriptor_.is_open() || !interrupt_descriptor_.is_open())
    throw_errno("cannot create an epoll instance and an eventfd");
  for (const auto& [channel, descriptor] : shared_sockets.descriptors)
    add_socket(descriptor, is_shared_socket_readable_);
}

void EpollPoller::add_socket(int descriptor, bool& readable_flag) {
  epoll_event event{.events = EPOLLIN, .data = {.ptr = &readable_flag}};
  if (epoll_ctl(epoll_descriptor_.get(), EPOLL_CTL_ADD, descriptor, &event) != 0)
    throw_errno("cannot add a socket to an epoll instance; check fs.epoll.max_user_watches");
  events_.emplace_back();
}

void EpollPoller::add_groups(const ChannelSockets& groups, StreamTransport& stream) try {
  for (const auto& [channel, descriptor] : groups.descriptors)
    add_socket(descriptor, stream.get_readable_flag(channel));
} catch (const std::system_error&) {
  remove_groups(groups);
  throw;
}

void EpollPoller::remove_groups(const ChannelSockets& groups) noexcept {
  for (const auto& [channel, descriptor] : groups.descriptors) {
    if (epoll_ctl(epoll_descriptor_.get(), EPOLL_CTL_DEL, descriptor, nullptr) == 0) events_.pop_back();
  }
}

bool EpollPoller::find_readable_sockets() noexcept {
  const int event_count = epoll_wait(epoll_descriptor_.get(), events_.data(), static_cast<int>(events_.size()), 0);
  for (const epoll_event& event : std::span(events_).first(std::max(event_count, 0)))
    *static_cast<bool*>(event.data.ptr) = true;
  return std::exchange(is_shared_socket_readable_, false);
}

// The timeout of epoll_wait is in milliseconds.
void EpollPoller::wait_for_sockets(std::int64_t timeout_ns) noexcept {
  std::array<pollfd, 2> requests{{{epoll_descriptor_.get(), POLLIN, 0}, {interrupt_descriptor_.get(), POLLIN, 0}}};
  const timespec timeout{timeout_ns / kSecondNs, timeout_ns % kSecondNs};
  ppoll(requests.data(), requests.size(), &timeout, nullptr);
  eventfd_t count = 0;
  if (requests[1].revents != 0) eventfd_read(interrupt_descriptor_.get(), &count);
}

void EpollPoller::interrupt_wait() noexcept { eventfd_write(interrupt_descriptor_.get(), 1); }

}  // namespace furlong
