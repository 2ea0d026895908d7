#include "transport/udp/send_queues.hpp"

#include <linux/sockios.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <exception>

#include "transport/udp/address.hpp"
#include "transport/udp/offloads.hpp"
#include "transport/udp/socket_setup.hpp"

namespace furlong {

SendQueues::SendQueues(int shared_descriptor) noexcept
    : shared_descriptor_(shared_descriptor), limit_bytes_(get_send_buffer_size(shared_descriptor) / 2) {}

int SendQueues::select_socket(std::uint32_t address, std::size_t size) noexcept {
  const auto queue = std::ranges::lower_bound(queues_, address, {}, &Queue::address);
  if (queue != queues_.end() && queue->address == address) return queue->socket.get();
  if (!is_multicast_address(address) && is_shared_socket_congested()) [[unlikely]] {
    if (queues_.size() == kMaxSocketCount) return queues_[address % kMaxSocketCount].socket.get();
    try {
      return queues_.insert(queue, {address, clone_for_sending(shared_descriptor_)})->socket.get();
    } catch (const std::exception&) {
      return shared_descriptor_;  // No descriptor is free, or the address is gone. The next send tries again.
    }
  }
  max_queued_bytes_ += 3 * size + 2048;  // With the kernel's overhead for a send and for each of its datagrams.
  return shared_descriptor_;
}

bool SendQueues::is_shared_socket_congested() noexcept {
  if (max_queued_bytes_ < limit_bytes_ || !get_offloads().has_kernel_queue) return false;
  int queued_bytes = 0;
  ioctl(shared_descriptor_, SIOCOUTQ, &queued_bytes);
  max_queued_bytes_ = static_cast<std::size_t>(queued_bytes);
  return max_queued_bytes_ >= limit_bytes_;
}

}  // namespace furlong
