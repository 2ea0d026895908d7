#include "protocol/recovery/table_slice.hpp"

#include <gtest/gtest.h>

#include <thread>

#include "protocol/state_table.hpp"
#include "support/test_host.hpp"

namespace furlong::test_support {
namespace {

constexpr std::uint32_t kIdCount = 4096;

// After the listings, every second update moves a symbol to another id.
Update make_update(std::uint64_t sequence) {
  const auto draw_id = [&](std::uint64_t index) {
    return static_cast<std::uint32_t>(derive_secret(sequence, index) % kIdCount);
  };
  if (sequence <= kIdCount)
    return define_symbol(static_cast<std::uint32_t>(sequence - 1), std::to_string(sequence - 1));
  if (sequence % 2 == 0) return make_trade(draw_id(0), 0, {1, sequence});
  return define_symbol(draw_id(0), std::to_string(draw_id(1)));
}

TEST(TableSlice, IsExactWhileSymbolsMoveDuringEveryCopy) {
  constexpr Range kIds{1000, 3000};
  constexpr std::size_t kCopyCount = 100;
  const MemorySegment segment({.max_instruments = kIdCount, .ring_slots = 1U << 16U, .max_age_ns = 1});
  SegmentWriter writer(segment.get_bytes());
  writer.install({.epoch = {1, 1}}, {}, {}, 0);
  const auto publish_update = [&] {
    writer.append_update(make_update(writer.get_state().next_sequence), 1);
    writer.commit();
  };
  while (writer.get_state().next_sequence <= kIdCount) publish_update();

  std::vector<std::pair<StreamPosition, std::vector<InstrumentState>>> copies;
  {
    const std::jthread publisher([&](const std::stop_token& stop_token) {
      while (!stop_token.stop_requested()) publish_update();
    });
    const SegmentView view(segment.get_bytes());
    TableSlice slice(0);
    for (int attempt = 0; attempt < 1000 && copies.size() < kCopyCount; ++attempt) {
      if (!slice.copy_from(view, kIds)) continue;
      const std::span entries = slice.get_entries().entries;
      copies.emplace_back(slice.get_position(), std::vector(entries.begin(), entries.end()));
    }
  }
  ASSERT_EQ(copies.size(), kCopyCount);
  StateTable expected(kIdCount);
  expected.reset(0);
  for (const auto& [position, entries] : copies) {
    while (expected.get_position().next_sequence < position.next_sequence)
      expected.apply(std::array{make_update(expected.get_position().next_sequence)});
    ASSERT_TRUE(std::ranges::equal(entries, expected.get_entries().subspan(kIds.begin, kIds.get_size())))
        << "next_sequence=" << position.next_sequence;
    ASSERT_EQ(position.former_symbol_count, expected.get_position().former_symbol_count);
  }
}

}  // namespace
}  // namespace furlong::test_support
