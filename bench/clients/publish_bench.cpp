// Measures unpaced publishing through the C++ and the C interface, and checks every instrument's volume afterwards.
// Usage: clients_publish_bench examples/example.toml

#include <cstdio>
#include <memory>
#include <stdexcept>

#include "furlong/furlong.h"
#include "furlong/publisher.hpp"
#include "furlong/subscriber.hpp"
#include "instruments.hpp"

namespace {

using namespace furlong;

constexpr std::size_t kTradeCount = 1 << 18;
constexpr std::int64_t kDurationNs = kSecondNs / 2;

struct CppInterface {
  static constexpr const char* kName = "C++";
  Publisher publisher;

  explicit CppInterface(const char* config_path) : publisher({.config_path = config_path}) {
    while (!publisher.is_active()) publisher.publish_heartbeat(get_time_ns());
  }
  bool publish(std::span<const Update> updates) {
    return publisher.publish(updates, get_time_ns()) == PublishResult::kAccepted;
  }
};

struct CInterface {
  static constexpr const char* kName = "C";
  FurlongError error{};
  std::unique_ptr<FurlongPublisher, void (*)(FurlongPublisher*)> publisher;

  explicit CInterface(const char* config_path)
      : publisher(furlong_publisher_open(config_path, nullptr, &error), furlong_publisher_close) {
    if (!publisher) throw std::runtime_error(error.message);
    while (!furlong_publisher_is_active(publisher.get())) {
      furlong_publisher_publish_heartbeat(publisher.get(), furlong_get_time_ns());
    }
  }
  [[nodiscard]] bool publish(std::span<const Update> updates) const {
    return furlong_publisher_publish(publisher.get(), reinterpret_cast<const FurlongUpdate*>(updates.data()),
                                     updates.size(), furlong_get_time_ns()) == FURLONG_PUBLISH_ACCEPTED;
  }
};

void check_volumes(std::span<const Update> trades, std::uint64_t pass_count) {
  std::vector<std::uint64_t> volumes(kInstrumentCount);
  for (const Update& trade : trades) volumes[trade.instrument_id] += pass_count * trade.trade.size;
  Subscriber subscriber({.stream = "example"});
  struct {
    void on_snapshot(const Snapshot& /*snapshot*/) {}
  } handler;
  subscriber.poll(handler);
  for (std::uint32_t id = 0; id < kInstrumentCount; ++id) {
    const auto instrument = subscriber.find_instrument(std::to_string(id));
    if (!instrument || subscriber.get_last_state(*instrument).volume != volumes[id]) {
      throw std::runtime_error("wrong volume: instrument_id=" + std::to_string(id));
    }
  }
}

template <typename Interface>
void measure_interface(const char* config_path, std::span<const Update> trades, std::size_t batch_size) {
  Interface interface(config_path);
  bool is_accepted = interface.publish(make_definitions());
  const std::int64_t start_ns = get_time_ns();
  std::uint64_t pass_count = 0;
  for (; get_time_ns() - start_ns < kDurationNs; ++pass_count) {
    for (std::size_t index = 0; index < trades.size(); index += batch_size) {
      is_accepted &= interface.publish(trades.subspan(index, batch_size));
    }
  }
  const auto elapsed_ns = static_cast<double>(get_time_ns() - start_ns);
  if (!is_accepted) throw std::runtime_error("the publisher refused an update");
  check_volumes(trades, pass_count);
  std::printf("%-3s batch_size=%-3zu %6.1fM updates/s\n", Interface::kName, batch_size,
              static_cast<double>(pass_count * trades.size()) * 1e3 / elapsed_ns);
}

}  // namespace

int main(int argc, char** argv) try {
  if (argc != 2) throw std::invalid_argument("usage: clients_publish_bench examples/example.toml");
  std::vector<Update> trades;
  for (const std::uint32_t id : draw_instrument_ids(kTradeCount)) trades.push_back(make_trade(id, 0, {id, id + 1}));
  for (const std::size_t batch_size : {1, 16, 256}) {
    measure_interface<CInterface>(argv[1], trades, batch_size);
    measure_interface<CppInterface>(argv[1], trades, batch_size);
  }
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
