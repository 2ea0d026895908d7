// What books cost the segment's writer, a subscriber with a backlog and a query, on a generated feed. All run in turn
// on one thread. Usage: book_cost DIRECTORY [SEED]

#include <algorithm>
#include <cstdio>
#include <filesystem>
#include <memory>
#include <stdexcept>
#include <string>

#include "feed/generator/generator.hpp"
#include "furlong/furlong.h"
#include "furlong/subscriber.hpp"
#include "segment/segment_file.hpp"
#include "segment/segment_writer.hpp"

namespace furlong::bench {
namespace {

constexpr std::size_t kRoundSize = 1U << 18U;
constexpr std::size_t kBatchSize = 64;
constexpr std::size_t kRoundCount = 15;

struct SummingHandler {
  void on_update(const Update& update, const Delivery& /*delivery*/) { sum += update.payload_words[0]; }
  std::uint64_t sum = 0;
};

// The nanoseconds of run() for each of `count` items.
template <typename Run>
double time_each(std::size_t count, Run run) {
  const std::int64_t start_ns = get_time_ns();
  run();
  return static_cast<double>(get_time_ns() - start_ns) / static_cast<double>(count);
}

void measure_feed(const std::string& directory, const GeneratorConfig& config) {
  const SegmentFile file = SegmentFile::open_for_writer({.directory = directory,
                                                         .stream = "books",
                                                         .ring_slots = 4 * kRoundSize,
                                                         .max_instruments = config.instrument_count,
                                                         .max_age_ns = 60 * kSecondNs,
                                                         .book_depth = config.book_depth});
  SegmentWriter writer(file.get_bytes());
  writer.install({.epoch = {1, 1}, .origin_time_ns = get_time_ns()}, {}, {0, INT64_MAX, 0}, 0);
  Generator generator(config);
  TraceBlock block(kRoundSize);
  std::span<const Update> updates;
  const auto write_round = [&] {
    updates = std::span(block.updates).first(generator.read(block.get_buffer()));
    return time_each(updates.size(), [&] {
      for (std::size_t index = 0; index < updates.size(); index += kBatchSize) {
        writer.append_updates(updates.subspan(index, std::min(kBatchSize, updates.size() - index)), get_time_ns());
        writer.commit();
      }
    });
  };
  while (writer.get_state().next_sequence < std::uint64_t{50} * config.instrument_count) write_round();

  Subscriber subscriber({.stream = "books", .directory = directory, .replay_until_lapped = true});
  SummingHandler handler;
  const double snapshot_ns = time_each(1, [&] { subscriber.poll_pending(handler); });
  const FurlongSubscriberOptions c_options{.struct_size = sizeof(c_options),
                                           .handler_size = sizeof(FurlongHandler),
                                           .stream = "books",
                                           .directory = directory.c_str(),
                                           .replay_until_lapped = true};
  FurlongError error;
  const std::unique_ptr<FurlongSubscriber, decltype(&furlong_subscriber_close)> c_subscriber(
      furlong_subscriber_open(&c_options, &error), &furlong_subscriber_close);
  if (!c_subscriber) throw std::runtime_error(error.message);

  std::array<std::array<double, kRoundCount>, 4> times_ns{};
  std::size_t answer_count = 0;
  for (std::size_t round = 0; round < kRoundCount; ++round) {
    times_ns[0][round] = write_round();
    times_ns[1][round] = time_each(updates.size(), [&] { subscriber.poll_pending(handler); });
    times_ns[2][round] = time_each(updates.size(), [&] {
      for (const Update& update : updates) {
        const std::optional<Book> book = subscriber.get_fresh_book({update.instrument_id});
        asm volatile("" : : "r"(&book) : "memory");
        answer_count += book ? 1 : 0;
      }
    });
    const FurlongHandler c_handler{};
    while (furlong_subscriber_poll(c_subscriber.get(), &c_handler) != 0 ||
           furlong_subscriber_get_sequence(c_subscriber.get()) == 0) {
    }
    times_ns[3][round] = time_each(updates.size(), [&] {
      FurlongBook book;
      for (const Update& update : updates)
        answer_count += furlong_subscriber_get_fresh_book(c_subscriber.get(), update.instrument_id, &book) ? 1 : 0;
    });
  }
  std::printf("%11u %5u", config.instrument_count, config.book_depth);
  for (std::array<double, kRoundCount>& values : times_ns) {
    std::ranges::sort(values);
    std::printf(" %9.1f", values[kRoundCount / 2]);
  }
  std::printf(" %11.2f %14.3f\n", snapshot_ns / kMillisecondNs,
              static_cast<double>(answer_count) / (2 * kRoundCount * kRoundSize));
  std::filesystem::remove(directory + "/furlong-books.segment");
}

}  // namespace
}  // namespace furlong::bench

int main(int argc, char** argv) try {
  if (argc < 2) throw std::runtime_error("usage: book_cost DIRECTORY [SEED]");
  std::puts("instruments depth writer_ns reader_ns  query_ns  c_query_ns snapshot_ms fresh_fraction");
  for (const std::uint32_t instrument_count : {100, 40'000}) {
    for (const std::uint32_t book_depth : {0, 10, 20}) {
      furlong::bench::measure_feed(argv[1], {.seed = argc > 2 ? std::stoull(argv[2]) : 1,
                                             .instrument_count = instrument_count,
                                             .max_listing_count = 0,
                                             .book_depth = book_depth});
    }
  }
} catch (const std::exception& error) {
  std::fprintf(stderr, "book_cost: %s\n", error.what());
  return 1;
}
