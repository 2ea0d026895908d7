// A transfer whose chunks are of different positions, while every kind of update changes the table.

#include "protocol/receiver/snapshot_assembler.hpp"

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <random>

#include "protocol/state_table.hpp"
#include "support/snapshot_chunks.hpp"
#include "support/test_host.hpp"

namespace furlong::test_support {
namespace {

constexpr std::uint32_t kIdCount = 48;
constexpr std::uint32_t kUserKindCount = 2;
constexpr SegmentGeometry kGeometry{
    .max_instruments = kIdCount, .ring_slots = 1024, .max_age_ns = 1, .user_kind_count = kUserKindCount};

class ContinuedSnapshot : public testing::TestWithParam<bool> {
 protected:
  std::uint32_t draw_below(std::uint64_t end) { return static_cast<std::uint32_t>(random_() % end); }

  Update draw_update() {
    const std::uint32_t instrument_id =
        draw_below(std::min<std::uint64_t>(kIdCount, 8 + publisher_.get_state().next_sequence / 16));
    const std::uint32_t value = 1 + draw_below(1000);
    switch (draw_below(8)) {
      case 0:
      case 1:
        return define_symbol(instrument_id, "S" + std::to_string(draw_below(kIdCount)));
      case 2:
        return make_trade(instrument_id, value, {value, value});
      case 3:
        return make_status(instrument_id, value, TradingStatus::kHalted);
      case 4: {
        Update update{.instrument_id = instrument_id, .kind = get_user_kind(draw_below(kUserKindCount))};
        update.payload_words = {value, 0, 0};
        return update;
      }
      case 5:
        return value < 50 ? make_gap_update(1, 1) : make_invalidation(instrument_id, value, kVolumeValid);
      default:
        return make_quote(instrument_id, value, {value, value + 1, 1, 1});
    }
  }

  // The host holds each update as the publisher's ring has it.
  void publish_updates(std::uint32_t update_count) {
    for (std::uint32_t index = 0; index < update_count; ++index) {
      const std::uint64_t position = publisher_.get_state().ring_position;
      publisher_.append_update(draw_update(), 1);
      publisher_.commit();
      Record record;
      ASSERT_TRUE(publisher_.read_record(position, record));
      const DataHeader header{.first_sequence = record.sequence};
      const std::array updates{TimedUpdate{record.update, 1}};
      const DataMessage data(Message{.bytes = std::as_bytes(std::span(&header, 1)), .updates = updates});
      window_.insert(data, data.get_range());
    }
  }

  std::vector<std::byte> draw_chunk(const SnapshotAssembler& assembler) {
    EXPECT_TRUE(table_.copy_from(publisher_));
    const StreamPosition& position = table_.get_position();
    checksums_[position.next_sequence] =
        compute_entries_checksum(table_.make_snapshot_entries(), table_.get_user_values());
    // Another host may have asked for it.
    const Range expected = assembler.get_position() && !assembler.has_all_entries() && draw_below(4) != 0
                               ? assembler.get_expected()
                               : get_index_range(position, 0);
    Range ids =
        assembler.get_received().find_first_hole({expected.begin + draw_below(expected.get_size()), expected.end});
    if (ids.is_empty()) ids = assembler.get_received().find_first_hole(expected);
    if (ids.is_empty()) ids = expected;
    ids.end = std::min(ids.end, ids.begin + 1 + draw_below(6));
    return encode_chunk(publisher_, ids, assembler.get_base().next_sequence);
  }

  void check_transfer(std::uint64_t seed) {
    random_.seed(seed);
    window_.clear();
    publisher_.install({.epoch = {1, 1}}, {}, {}, 0);
    publish_updates(draw_below(200));
    SnapshotAssembler assembler(host_);
    if (GetParam()) {
      ASSERT_TRUE(table_.copy_from(publisher_));
      host_.install(table_.get_position(), table_.make_snapshot_entries(), {}, 0, {}, table_.get_user_values());
      assembler.set_base({host_.get_state().epoch, host_.get_state().next_sequence});
    }
    std::deque<std::vector<std::byte>> chunks;  // In flight, and reordered.
    for (int step = 0; step < 5000 && !assembler.is_complete(); ++step) {
      publish_updates(draw_below(16));
      if (chunks.size() < 2) chunks.insert(chunks.begin() + draw_below(chunks.size() + 1), draw_chunk(assembler));
      if (draw_below(3) != 0) {
        assembler.add_chunk({.bytes = chunks.back()}, 0);
        chunks.pop_back();
      }
      const std::uint64_t next_sequence = publisher_.get_state().next_sequence;
      assembler.apply_updates(window_, next_sequence - std::min<std::uint64_t>(next_sequence, draw_below(100)));
    }
    ASSERT_TRUE(assembler.is_complete());
    ASSERT_EQ(compute_entries_checksum(assembler.make_entries(), assembler.get_user_values()),
              checksums_.at(assembler.get_next_sequence()));
  }

 private:
  std::mt19937_64 random_{0};  // NOLINT(cert-msc32-c,cert-msc51-cpp): check_transfer seeds it.
  MemorySegment publisher_segment_{kGeometry};
  MemorySegment host_segment_{kGeometry};
  SegmentWriter publisher_{publisher_segment_.get_bytes()};
  SegmentWriter host_{host_segment_.get_bytes()};
  StateTable table_{kIdCount, kUserKindCount};
  ReorderWindow window_{1024};
  std::map<std::uint64_t, std::uint64_t> checksums_;  // Of the whole table, by its next sequence.
};

TEST_P(ContinuedSnapshot, EqualsThePublishersTableAtItsPosition) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) ASSERT_NO_FATAL_FAILURE(check_transfer(seed)) << "seed=" << seed;
}

// Whether the host has a table, so that the chunks leave entries out.
INSTANTIATE_TEST_SUITE_P(Each, ContinuedSnapshot, testing::Bool());

}  // namespace
}  // namespace furlong::test_support
