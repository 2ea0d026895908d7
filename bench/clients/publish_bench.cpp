// Measures unpaced publishing through the C++ and the C interface, and checks every instrument's volume afterwards.
// Usage: clients_publish_bench examples/example.toml

#include <chrono>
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

std::int64_t read_wall_clock_ns() {
  return std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
}

struct CppInterface {
  static constexpr const char* kName = "C++";
  Publisher publisher;

  explicit CppInterface(const char* config_path) : publisher({.config_path = config_path}) {
    while (!publisher.is_ready()) publisher.publish_heartbeat(get_time_ns(), read_wall_clock_ns());
  }
  bool publish(std::span<const Update> updates, std::int64_t feed_time_ns) {
    return publisher.publish(updates, get_time_ns(), feed_time_ns) == PublishResult::kAccepted;
  }
  bool publish_message(const FeedMessage& message) {
    return publisher.publish_message(message) == PublishResult::kAccepted;
  }
  bool publish_batch(const FeedBatch& batch) { return publisher.publish_batch(batch) == PublishResult::kAccepted; }
};

struct CInterface {
  static constexpr const char* kName = "C";
  FurlongError error{};
  std::unique_ptr<FurlongPublisher, void (*)(FurlongPublisher*)> publisher;

  explicit CInterface(const char* config_path)
      : publisher(furlong_publisher_open(config_path, nullptr, &error), furlong_publisher_close) {
    if (!publisher) throw std::runtime_error(error.message);
    while (!furlong_publisher_is_ready(publisher.get())) {
      furlong_publisher_publish_timed(publisher.get(), nullptr, 0, furlong_get_time_ns(), read_wall_clock_ns());
    }
  }
  static const FurlongUpdate* get_data(std::span<const Update> updates) {
    return reinterpret_cast<const FurlongUpdate*>(updates.data());
  }
  [[nodiscard]] bool publish(std::span<const Update> updates, std::int64_t feed_time_ns) const {
    return furlong_publisher_publish_timed(publisher.get(), get_data(updates), updates.size(), furlong_get_time_ns(),
                                           feed_time_ns) == FURLONG_PUBLISH_ACCEPTED;
  }
  [[nodiscard]] bool publish_message(const FeedMessage& message) const {
    const FurlongFeedMessage copy{message.session_start_ns, message.sequence,          message.feed_time_ns,
                                  message.arrival_time_ns,  get_data(message.updates), message.updates.size()};
    return furlong_publisher_publish_feed_message(publisher.get(), &copy) == FURLONG_PUBLISH_ACCEPTED;
  }
  [[nodiscard]] bool publish_batch(const FeedBatch& batch) const {
    const FurlongFeedBatch copy{batch.session_start_ns, batch.first_sequence,    batch.feed_time_ns,
                                batch.arrival_time_ns,  get_data(batch.updates), batch.updates.size()};
    return furlong_publisher_publish_feed_batch(publisher.get(), &copy) == FURLONG_PUBLISH_ACCEPTED;
  }
};

enum class Call : std::uint8_t { kUnsequenced, kMessage, kBatch };
constexpr std::array kCallNames{"publish", "publish_message", "publish_batch"};

struct Workload {
  Call call;
  std::uint16_t min_update_count;  // Of one call, uniformly distributed.
  std::uint16_t max_update_count;
};

// The update count of each call of one pass through at most kTradeCount trades.
std::vector<std::uint16_t> draw_update_counts(const Workload& workload) {
  std::mt19937 engine(std::random_device{}());
  std::uniform_int_distribution distribution(workload.min_update_count, workload.max_update_count);
  std::vector<std::uint16_t> counts;
  for (std::size_t sum = 0; sum + workload.max_update_count <= kTradeCount && counts.size() < kTradeCount;) {
    sum += counts.emplace_back(distribution(engine));
  }
  return counts;
}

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

// Like a handler, a sequenced workload reads the clock once for each packet.
template <typename Interface>
void measure_interface(const char* config_path, std::span<const Update> trades, const Workload& workload) {
  constexpr std::uint64_t kPacketMessageCount = 32;
  const std::vector<std::uint16_t> update_counts = draw_update_counts(workload);
  Interface interface(config_path);
  const std::int64_t session_start_ns = read_wall_clock_ns();
  const std::int64_t wall_offset_ns = session_start_ns - get_time_ns();
  bool is_accepted =
      workload.call == Call::kUnsequenced
          ? interface.publish(make_definitions(), session_start_ns)
          : interface.publish_batch({session_start_ns, 1, session_start_ns, get_time_ns(), make_definitions()});
  std::uint64_t sequence = kInstrumentCount + 1;
  std::uint64_t packet_end_sequence = 0;
  const std::int64_t start_ns = get_time_ns();
  std::int64_t time_ns = start_ns;
  std::uint64_t pass_count = 0;
  std::size_t trade_count = 0;  // Of one pass.
  for (; get_time_ns() - start_ns < kDurationNs; ++pass_count) {
    trade_count = 0;
    for (const std::size_t update_count : update_counts) {
      const std::span<const Update> updates = trades.subspan(trade_count, update_count);
      trade_count += update_count;
      if (sequence >= packet_end_sequence) {
        packet_end_sequence = sequence + kPacketMessageCount;
        time_ns = get_time_ns();
      }
      if (workload.call == Call::kUnsequenced) {
        is_accepted &= interface.publish(updates, time_ns + wall_offset_ns);
      } else if (workload.call == Call::kMessage) {
        is_accepted &=
            interface.publish_message({session_start_ns, sequence++, time_ns + wall_offset_ns, time_ns, updates});
      } else {
        is_accepted &=
            interface.publish_batch({session_start_ns, sequence, time_ns + wall_offset_ns, time_ns, updates});
        sequence += update_count;
      }
    }
  }
  const auto pass_ns = static_cast<double>(get_time_ns() - start_ns) / static_cast<double>(pass_count);
  if (!is_accepted) throw std::runtime_error("the publisher refused an update");
  check_volumes(trades.first(trade_count), pass_count);
  std::printf("%-3s %-15s update_count=%3d..%-3d %7.1f ns/call %6.1fM updates/s\n", Interface::kName,
              kCallNames.at(static_cast<std::size_t>(workload.call)), workload.min_update_count,
              workload.max_update_count, pass_ns / static_cast<double>(update_counts.size()),
              static_cast<double>(trade_count) * 1e3 / pass_ns);
}

}  // namespace

int main(int argc, char** argv) try {
  if (argc != 2) throw std::invalid_argument("usage: clients_publish_bench examples/example.toml");
  std::vector<Update> trades;
  for (const std::uint32_t id : draw_instrument_ids(kTradeCount)) trades.push_back(make_trade(id, 0, {id, id + 1}));
  using enum Call;
  for (const Workload& workload : std::initializer_list<Workload>{{kUnsequenced, 1, 1},
                                                                  {kUnsequenced, 16, 16},
                                                                  {kUnsequenced, 256, 256},
                                                                  {kMessage, 0, 0},
                                                                  {kMessage, 1, 1},
                                                                  {kMessage, 2, 2},
                                                                  {kMessage, 0, 2},
                                                                  {kBatch, 8, 8},
                                                                  {kBatch, 36, 36},
                                                                  {kBatch, 256, 256}}) {
    measure_interface<CInterface>(argv[1], trades, workload);
    measure_interface<CppInterface>(argv[1], trades, workload);
  }
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
