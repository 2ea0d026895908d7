#pragma once

#include <atomic>
#include <memory>

#include "feed/live/line_racer.hpp"
#include "node/writer_host.hpp"
#include "protocol/racing/mirror_racer.hpp"

namespace furlong {

// The inputs that other threads than the ring's owner read: the mirror group, and a stalled publisher's feed.
class RacingInputs {
 public:
  // Null unless the host has a spinning mirror thread. `host` must outlive it, and no thread may use its transport yet.
  [[nodiscard]] static std::unique_ptr<RacingInputs> make_if_configured(WriterHost& host);
  explicit RacingInputs(WriterHost& host);

  [[nodiscard]] RacingWriter& get_writer() noexcept { return writer_; }
  // At most once. `racer` may be null.
  void set_line_racer(std::shared_ptr<LineRacer> racer) noexcept;

  // These return whether they have received anything.
  // For the mirror thread, unless the host's publisher is active.
  bool poll_mirror_group() noexcept;
  // For an active publisher's sending threads.
  bool poll_feed(std::int64_t now_ns) noexcept {
    LineRacer* const racer = polled_line_racer_.load(std::memory_order_acquire);  // Pairs with set_line_racer.
    return racer != nullptr && racer->poll(now_ns);
  }

 private:
  const HostListReloader& reloader_;
  ClusterConfig config_;  // The mirror thread's.
  RacingWriter writer_;
  DatagramQueue queue_;
  UdpSocket& socket_;
  std::shared_ptr<LineRacer> line_racer_;
  std::atomic<LineRacer*> polled_line_racer_ = nullptr;
  alignas(128) MirrorRacer mirror_racer_;
};

}  // namespace furlong
