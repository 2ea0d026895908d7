#include "scenario/feeder/feed_sink.hpp"

#include <arpa/inet.h>

#include <stdexcept>

#include "config/key_file.hpp"
#include "feed/live/line_sender.hpp"
#include "furlong/publisher.hpp"
#include "scenario/records/process.hpp"

namespace furlong::scenario {
namespace {

class PublisherSink final : public FeedSink {
 public:
  explicit PublisherSink(const PublisherOptions& options) : publisher_(options) {
    publisher_.set_event_ends(EventEnds::kFlagged);
  }

  void send(const FeedBatch& message) override {
    const PublishResult result = publisher_.publish_batch(message);
    // A feeder that joins a running trace, or that discarded updates, has heartbeats ahead of the publisher's position.
    if (result == PublishResult::kAccepted || (result == PublishResult::kOutOfSequence && message.updates.empty())) {
      return;
    }
    throw std::runtime_error("publish_batch failed: first_sequence=" + std::to_string(message.first_sequence) + ": " +
                             std::string(describe_result(result)));
  }
  void poll() override { publisher_.poll(); }
  void request_handover() override { publisher_.request_handover(); }

  [[nodiscard]] bool is_ready() const override { return publisher_.is_ready(); }
  [[nodiscard]] bool is_active() const override { return publisher_.is_active(); }
  [[nodiscard]] std::size_t get_max_batch_size() const override { return 256; }
  [[nodiscard]] std::int64_t get_heartbeat_interval_ns() const override { return 10 * kMicrosecondNs; }

 private:
  Publisher publisher_;
};

class UdpSink final : public FeedSink {
 public:
  UdpSink(const LineSenderOptions& options, std::int64_t max_age_ns) : sender_(options), max_age_ns_(max_age_ns) {}

  void send(const FeedBatch& message) override { sender_.send(message); }
  void answer_requests(std::int64_t session_start_ns, std::optional<std::int64_t> clock_offset_ns) override {
    std::function<std::int64_t()> get_source_time_ns;
    if (clock_offset_ns) get_source_time_ns = [offset_ns = *clock_offset_ns] { return get_time_ns() + offset_ns; };
    sender_.answer_requests(session_start_ns, get_source_time_ns);
  }

  [[nodiscard]] std::size_t get_max_batch_size() const override { return sender_.get_batch_size(); }
  [[nodiscard]] std::int64_t get_heartbeat_interval_ns() const override {
    return std::min(max_age_ns_ / 8, kMillisecondNs);
  }

 private:
  LineSender sender_;
  std::int64_t max_age_ns_;
};

std::uint32_t parse_address(const std::string& text) {
  in_addr address{};
  if (inet_pton(AF_INET, text.c_str(), &address) != 1) throw std::runtime_error("not an IPv4 address: " + text);
  return ntohl(address.s_addr);
}

}  // namespace

std::unique_ptr<FeedSink> make_publisher_sink(const PublisherOptions& options) {
  return std::make_unique<PublisherSink>(options);
}

std::unique_ptr<FeedSink> make_udp_sink(const UdpSinkOptions& options, std::int64_t max_age_ns) {
  LineSenderOptions sender_options{.stream = options.stream,
                                   .source_address = parse_address(options.source_address),
                                   .mtu = options.mtu,
                                   .send_buffer_bytes = 16 << 20};
  if (!options.offers_repair) sender_options.retained_bytes = 0;
  if (!options.key_path.empty()) {
    sender_options.keys = std::make_shared<KeyStore>(kFeedKeyPurpose, options.stream,
                                                     [path = options.key_path] { return read_key_file(path).keys; });
  }
  for (const std::string& text : options.destinations) {
    const sockaddr_in endpoint = parse_endpoint(text);
    sender_options.destinations.push_back({ntohl(endpoint.sin_addr.s_addr), ntohs(endpoint.sin_port)});
  }
  return std::make_unique<UdpSink>(sender_options, max_age_ns);
}

}  // namespace furlong::scenario
