#include <gtest/gtest.h>

#include "simulation/timed_cluster.hpp"

namespace furlong::simulation {
namespace {

constexpr std::uint32_t kPlainHost = TimedCluster::kFirstPlainHost;
constexpr std::uint64_t kRingSlots = 1U << 16U;

// In the segments of the two servers that plain hosts prefer. `offset` counts from the ring's first slot.
void flip_bit(TimedCluster& cluster, std::size_t offset) {
  for (const std::uint32_t index : {1U, 2U}) {
    const std::unique_ptr<SegmentProvider> provider = cluster.get_host(index).make_provider();
    const std::uintptr_t ring_address = provider->find_new_segment().value().get_lap(0).get_address(0);
    *reinterpret_cast<std::byte*>(ring_address + offset) ^= std::byte{1};
  }
}

TEST(DamagedServer, LeavesTheSnapshotToAnIntactOne) {
  TimedCluster cluster({.ring_slots = kRingSlots});
  cluster.updates_per_second = 0;  // An update would overwrite the damage.
  cluster.run_for(10 * kMillisecondNs);
  const RegionList regions =
      plan_regions(cluster.get_host(0).make_provider()->find_new_segment().value().get_geometry());
  const auto get_offset = [&](RegionKind kind) { return std::ranges::find(regions, kind, &Region::kind)->offset; };
  flip_bit(cluster, get_offset(RegionKind::kTable) - get_offset(RegionKind::kSlots) + offsetof(TableEntry, state) +
                        offsetof(InstrumentState, symbol));
  cluster.run_for(10 * kMillisecondNs);
  const std::uint64_t root_size = cluster.get_count(0, Counter::kSnapshotBytes);
  const std::uint64_t damaged_size = cluster.get_total(Counter::kSnapshotBytes) - root_size;
  cluster.get_host(kPlainHost).crash_writer(0);
  cluster.get_host(kPlainHost).wipe_segment();
  EXPECT_LT(cluster.run_for(400 * kMillisecondNs).last_stale_ns, 350 * kMillisecondNs);
  EXPECT_EQ(cluster.get_total(Counter::kSnapshotBytes) - cluster.get_count(0, Counter::kSnapshotBytes), damaged_size);
}

TEST(DamagedServer, RefusesARepairThatAnIntactOneThenSends) {
  TimedCluster cluster({.ring_slots = kRingSlots});
  cluster.links[kPlainHost].loss_probability = 1;
  cluster.run_for(5 * kMillisecondNs);
  for (const std::uint32_t index : {1U, 2U}) {
    const std::uint64_t end = cluster.get_host(index).get_stream_state().ring_position - 1000;
    for (std::uint64_t position = end - 10; position < end; ++position)
      flip_bit(cluster, position % kRingSlots * sizeof(Slot) + offsetof(Update, quote) + index);
  }
  cluster.links[kPlainHost].loss_probability = 0;
  EXPECT_LT(cluster.run_for(20 * kMillisecondNs).last_stale_ns, 10 * kMillisecondNs);
  for (const std::uint32_t index : {1U, 2U}) EXPECT_GT(cluster.get_count(index, Counter::kRequestsUnavailable), 0U);
  EXPECT_EQ(cluster.get_count(kPlainHost, Counter::kSnapshotsInstalled), 1U);  // That of its start.
}

}  // namespace
}  // namespace furlong::simulation
