// The data path must not allocate: a call to the allocator can take a lock or a page fault.

#include <gtest/gtest.h>

#include <cstdlib>
#include <new>

#include "furlong/subscriber.hpp"
#include "support/test_host.hpp"

namespace {

thread_local std::uint64_t allocation_count = 0;

void* allocate_counted(std::size_t size, std::size_t alignment) {
  ++allocation_count;
  void* address = nullptr;
  if (posix_memalign(&address, alignment, size) != 0) throw std::bad_alloc();
  return address;
}

}  // namespace

// The array forms call these.
void* operator new(std::size_t size) { return allocate_counted(size, alignof(std::max_align_t)); }
void* operator new(std::size_t size, std::align_val_t alignment) {
  return allocate_counted(size, std::max(static_cast<std::size_t>(alignment), sizeof(void*)));
}
void* operator new(std::size_t size, const std::nothrow_t&) noexcept { return operator new(size); }
[[gnu::noinline]] void operator delete(void* address) noexcept { std::free(address); }
void operator delete(void* address, std::size_t) noexcept { operator delete(address); }
void operator delete(void* address, std::align_val_t) noexcept { operator delete(address); }
void operator delete(void* address, std::size_t, std::align_val_t) noexcept { operator delete(address); }

namespace furlong::test_support {
namespace {

constexpr std::uint32_t kInstrumentCount = 3000;

struct EventCounter {
  void on_update(const Update&, const Delivery&) { ++update_count; }
  void on_gap(const Gap&) { ++gap_count; }
  void on_snapshot(const Snapshot&) { ++snapshot_count; }
  void on_status(Status) { ++status_count; }

  std::uint64_t update_count = 0;
  std::uint64_t gap_count = 0;
  std::uint64_t snapshot_count = 0;
  std::uint64_t status_count = 0;
};

class Allocation : public testing::TestWithParam<std::vector<std::string>> {};

TEST_P(Allocation, DataPathDoesNotAllocate) {
  TestHost host({.max_instruments = kInstrumentCount, .ring_slots = 1024, .max_age_ns = kMillisecondNs});
  for (std::uint32_t index = 0; index < kInstrumentCount; ++index) {
    host.publish_elsewhere(define_symbol(index, "S" + std::to_string(index)));
    host.publish_elsewhere(make_distinct_quote(index, index));
    host.publish_elsewhere(make_distinct_trade(index / 2, index));
    if (index == 1000) host.publish_elsewhere(make_gap_update(1, 100'000));
  }
  const std::uint64_t last_sequence = host.get_epoch().get_last_sequence();
  const std::vector<InstrumentState> table = host.get_epoch().get_table(last_sequence);
  const std::uint64_t count_before_set_up = allocation_count;
  Subscriber subscriber({.stream = "test", .symbols = GetParam(), .clock = &get_test_time_ns}, host.make_provider());
  ASSERT_GT(allocation_count, count_before_set_up) << "the allocation counter does not work";

  std::uint64_t count_before = allocation_count;
  EventCounter events;
  std::uint64_t fresh_quote_count = 0;
  const auto drain = [&] {
    for (int poll_count = 0; poll_count < 20; ++poll_count) subscriber.poll(events);
    fresh_quote_count += subscriber.get_fresh_quote({0}).has_value();
    static_cast<void>(subscriber.find_instrument("a symbol of 24 bytes, ok"));
    subscriber.wait(0);
  };
  // Batches of 300 are replayed, and batches of 1500 lap the subscriber. Both define instruments.
  for (std::uint64_t sequence = 0, round = 0; sequence < last_sequence; ++round) {
    drain();
    test_time_ns += 150 * kMicrosecondNs;
    sequence = std::min(last_sequence, sequence + (round % 4 == 3 ? 1500 : 300));
    host.get_model_writer().commit_until(sequence);
  }
  host.publish_heartbeat();
  drain();
  EXPECT_EQ(allocation_count - count_before, 0U);
  host.restart_writer();  // Set-up, which allocates.
  count_before = allocation_count;
  for (int round = 0; round < 3; ++round, test_time_ns += kSecondNs) drain();
  const Status status_without_table = subscriber.get_status();
  host.get_writer().install({.epoch = {2, 0},
                             .next_sequence = last_sequence + 1,
                             .origin_time_ns = test_time_ns,
                             .instrument_count = table.size()},
                            table, {0, 0, 0}, 0);
  drain();
  EXPECT_EQ(allocation_count - count_before, 0U);

  EXPECT_EQ(status_without_table, Status::kBlind);
  EXPECT_EQ(subscriber.get_status(), Status::kLive);
  EXPECT_EQ(subscriber.get_instrument_count(), GetParam().empty() ? kInstrumentCount : GetParam().size());
  EXPECT_GT(events.update_count, 0U);
  EXPECT_GE(events.gap_count, 3U);
  EXPECT_GE(events.snapshot_count, 4U);
  EXPECT_GE(events.status_count, 4U);
  EXPECT_GT(fresh_quote_count, 0U);
}

INSTANTIATE_TEST_SUITE_P(, Allocation,
                         testing::Values(std::vector<std::string>{}, std::vector<std::string>{"S1", "S900", "S2999"}));

}  // namespace
}  // namespace furlong::test_support
