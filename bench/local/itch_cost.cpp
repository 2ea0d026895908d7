// The CPU time of one ITCH message in the example's normalizer, in publish_message, and in a subscriber with a backlog.
// All run on one thread. Like the example, it makes one call for each message.

#include <fmt/format.h>

#include <chrono>
#include <random>

#include "common/processes.hpp"
#include "furlong/publisher.hpp"
#include "furlong/subscriber.hpp"
#include "node/node.hpp"
#include "normalizer.hpp"

namespace furlong::bench {
namespace {

constexpr std::uint32_t kInstrumentCount = 8000;
constexpr std::size_t kMessageCount = 1'000'000;
constexpr std::uint64_t kMaxOrderCount = 24;  // Of each instrument.
constexpr std::uint64_t kShareCount = 100;    // Of each order.
constexpr std::size_t kMessagesPerPacket = 32;

std::string encode_integer(std::uint64_t value, std::size_t byte_count) {
  std::string bytes;
  while (byte_count-- != 0) bytes.push_back(static_cast<char>(value >> (8 * byte_count)));
  return bytes;
}

struct Session {
  std::vector<std::string> messages;
  std::uint64_t volume = 0;

  void add_message(char type, std::uint32_t instrument_id, const std::string& body) {
    messages.push_back(type + encode_integer(instrument_id, 2) + encode_integer(messages.size(), 8) + body);
  }
};

// Orders of Zipf-distributed instruments, at four prices a side. One in ten is executed, and the others are deleted.
Session generate_session(std::uint64_t seed) {
  Session session;
  std::vector<double> weights;
  for (std::uint32_t id = 0; id < kInstrumentCount; ++id) {
    session.add_message('R', id, fmt::format("S{:<27}", id));
    session.add_message('H', id, fmt::format("S{:<7}T     ", id));
    weights.push_back(1 / static_cast<double>(id + 1));
  }
  std::mt19937_64 random(seed);
  std::discrete_distribution<std::uint32_t> ids(weights.begin(), weights.end());
  std::vector<std::vector<std::uint64_t>> references_by_id(kInstrumentCount);
  while (session.messages.size() < kMessageCount) {
    const std::uint32_t id = ids(random);
    std::vector<std::uint64_t>& references = references_by_id[id];
    if (references.size() <= random() % kMaxOrderCount) {
      const bool is_buy = random() % 2 == 0;
      const std::uint64_t price = (is_buy ? 990'000 : 1'000'000) + 100 * (random() % 4);
      references.push_back(session.messages.size());
      session.add_message('A', id,
                          fmt::format("{}{}{}S{:<7}{}", encode_integer(references.back(), 8), is_buy ? 'B' : 'S',
                                      encode_integer(kShareCount, 4), id, encode_integer(price, 4)));
      continue;
    }
    std::swap(references[random() % references.size()], references.back());
    const std::string reference = encode_integer(references.back(), 8);
    references.pop_back();
    if (random() % 10 == 0) {
      session.add_message('E', id, reference + encode_integer(kShareCount, 4) + encode_integer(session.volume, 8));
      session.volume += kShareCount;
    } else {
      session.add_message('D', id, reference);
    }
  }
  return session;
}

struct VolumeCounter {
  void on_update(const Update& update, const Delivery& /*delivery*/) noexcept {
    ++update_count;
    if (update.kind == UpdateKind::kTrade) volume += update.trade.size;
  }

  std::uint64_t update_count = 0;
  std::uint64_t volume = 0;
};

double measure_message_ns(const std::function<void()>& process_messages) {
  const std::int64_t start_ns = get_time_ns();
  process_messages();
  return static_cast<double>(get_time_ns() - start_ns) / kMessageCount;
}

std::int64_t get_wall_time_ns() {
  return std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
}

void publish_session(const Session& session, Publisher& publisher, std::int64_t session_start_ns) {
  itch::Normalizer normalizer(0, true);
  const std::int64_t wall_offset_ns = get_wall_time_ns() - get_time_ns();
  std::int64_t arrival_time_ns = 0;
  for (std::size_t index = 0; index < session.messages.size(); ++index) {
    if (index % kMessagesPerPacket == 0) arrival_time_ns = get_time_ns();
    const PublishResult result =
        publisher.publish_message({session_start_ns, index + 1, arrival_time_ns + wall_offset_ns, arrival_time_ns,
                                   normalizer.apply_message(session.messages[index])});
    if (result != PublishResult::kAccepted) throw std::runtime_error(std::string(describe_result(result)));
  }
}

void print_costs(const Session& session) {
  const SharedMemoryDirectory directory("/dev/shm");
  Publisher publisher({.stream = "bench",
                       .hosts = {{.name = "host",
                                  .address = 0x7F40'0000U + static_cast<std::uint32_t>(getpid()),
                                  .is_publisher = true,
                                  .is_recovery = true,
                                  .directory = directory.get_host_path(0),
                                  .ring_slots = 1U << 21U}},
                       .feed_clock = FeedClock::kDeclared,
                       .max_clock_error_ns = 100 * kMicrosecondNs},
                      "host");
  Subscriber subscriber({.stream = "bench", .directory = directory.get_host_path(0), .max_age_ns = 10 * kSecondNs});
  const std::int64_t session_start_ns = get_wall_time_ns();
  VolumeCounter counter;
  wait_until("the stream", [&] {
    static_cast<void>(publisher.publish_heartbeat({.session_start_ns = session_start_ns,
                                                   .next_sequence = 1,
                                                   .feed_time_ns = session_start_ns,
                                                   .arrival_time_ns = get_time_ns()}));
    subscriber.poll(counter);
    return subscriber.get_status() == Status::kLive;
  });

  std::uint64_t update_count = 0;
  const double normalizer_ns = measure_message_ns([&] {
    itch::Normalizer normalizer(0, true);
    for (const std::string& message : session.messages) update_count += normalizer.apply_message(message).size();
  });
  const double handler_ns = measure_message_ns([&] { publish_session(session, publisher, session_start_ns); });
  const double subscriber_ns = measure_message_ns([&] {
    while (subscriber.get_sequence() < publisher.get_sequence()) subscriber.poll(counter);
  });
  if (counter.update_count != update_count || counter.volume != session.volume) {
    throw std::runtime_error(fmt::format("the subscriber received update_count={} volume={}; expected {} and {}",
                                         counter.update_count, counter.volume, update_count, session.volume));
  }
  fmt::print("update_count={} normalizer_ns={:.1f} normalizer_and_publisher_ns={:.1f} subscriber_ns={:.1f}\n",
             update_count, normalizer_ns, handler_ns, subscriber_ns);
}

}  // namespace
}  // namespace furlong::bench

int main() try {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) furlong::bench::print_costs(furlong::bench::generate_session(seed));
} catch (const std::exception& error) {
  std::fprintf(stderr, "itch_cost: %s\n", error.what());
  return 1;
}
