#pragma once

namespace furlong {

// The optional kernel features that work for this process's UDP sockets. A preloaded socket accelerator, such as Onload
// or VMA/XLIO, accepts some of their options without implementing them.
struct Offloads {
  bool has_segmentation = false;  // UDP_SEGMENT splits one send into datagrams.
  bool has_coalescing = false;    // UDP_GRO returns several datagrams, with their size, from one read.
  bool has_kernel_queue = false;  // The kernel queues the datagrams, so SO_MEMINFO and EAGAIN are reliable.
};

// The first call probes them with a datagram that a private socket sends to itself on 127.0.0.1
// (journal/socket-accelerators.md).
[[nodiscard]] const Offloads& get_offloads() noexcept;

}  // namespace furlong
