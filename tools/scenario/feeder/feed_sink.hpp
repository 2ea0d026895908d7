#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "furlong/feed_message.hpp"
#include "furlong/publisher.hpp"

namespace furlong::scenario {

// Where the feeder's messages go.
class FeedSink {
 public:
  virtual ~FeedSink() = default;

  // Throws std::runtime_error if the message is refused.
  virtual void send(const FeedBatch& message) = 0;
  // Called when there is nothing to send.
  virtual void poll() {}
  virtual void request_handover() {}
  // The feed's clock is get_time_ns() + clock_offset_ns. Without that, clock probes get no reply.
  virtual void answer_requests(std::int64_t /*session_start_ns*/, std::optional<std::int64_t> /*clock_offset_ns*/) {}

  [[nodiscard]] virtual bool is_ready() const { return true; }
  [[nodiscard]] virtual bool is_active() const { return false; }
  [[nodiscard]] virtual std::size_t get_max_batch_size() const = 0;
  [[nodiscard]] virtual std::int64_t get_heartbeat_interval_ns() const = 0;
};

// Makes this process the publisher of options.host.
[[nodiscard]] std::unique_ptr<FeedSink> make_publisher_sink(const PublisherOptions& options);

struct UdpSinkOptions {
  std::string stream;
  std::string source_address = "127.0.0.1";
  std::vector<std::string> destinations;  // ADDRESS:PORT.
  std::uint32_t mtu = 1500;
  bool offers_repair = true;
  std::string key_path;  // Empty: no authentication.
};

[[nodiscard]] std::unique_ptr<FeedSink> make_udp_sink(const UdpSinkOptions& options, std::int64_t max_age_ns);

}  // namespace furlong::scenario
