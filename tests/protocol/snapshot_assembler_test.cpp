// A transfer that continues from later snapshots, while every kind of update changes the table.

#include "protocol/receiver/snapshot_assembler.hpp"

#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "protocol/batch_encoder.hpp"
#include "protocol/state_table.hpp"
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

  std::vector<std::byte> encode_chunk(const SnapshotAssembler& assembler) {
    EXPECT_TRUE(table_.copy_from(publisher_));
    const std::span entries = table_.make_snapshot_entries();
    const Range all_ids = get_entry_range(table_.get_position());
    Range ids = assembler.get_received().find_first_hole({draw_below(all_ids.end), all_ids.end});
    if (ids.is_empty()) ids = assembler.get_received().find_first_hole(all_ids);
    if (ids.is_empty()) ids = all_ids;
    ids.end = std::min(ids.end, ids.begin + 1 + draw_below(6));
    const detail::UserValueTable& values = table_.get_user_values();
    const DatagramBatch batch =
        encoder_.encode_chunks(table_.get_position(), entries, ids, assembler.get_base().next_sequence,
                               compute_table_checksum(entries, values), values);
    return {batch.bytes.begin(), batch.bytes.end()};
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
      if (chunks.size() < 2) chunks.insert(chunks.begin() + draw_below(chunks.size() + 1), encode_chunk(assembler));
      if (draw_below(3) != 0) {
        assembler.add_chunk({.bytes = chunks.back()}, 0);
        chunks.pop_back();
      }
      const std::uint64_t next_sequence = publisher_.get_state().next_sequence;
      assembler.apply_updates(window_, next_sequence - std::min<std::uint64_t>(next_sequence, draw_below(100)));
    }
    ASSERT_TRUE(assembler.is_complete());
    ASSERT_TRUE(assembler.verify());
  }

 private:
  std::mt19937_64 random_{0};  // NOLINT(cert-msc32-c,cert-msc51-cpp): check_transfer seeds it.
  MemorySegment publisher_segment_{kGeometry};
  MemorySegment host_segment_{kGeometry};
  SegmentWriter publisher_{publisher_segment_.get_bytes()};
  SegmentWriter host_{host_segment_.get_bytes()};
  StateTable table_{kIdCount, kUserKindCount};
  ReorderWindow window_{1024};
  BatchEncoder encoder_{{.stream = "test", .max_instruments = kIdCount, .user_kind_count = kUserKindCount}};
};

TEST_P(ContinuedSnapshot, HasTheChecksumOfTheLatestSnapshot) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) ASSERT_NO_FATAL_FAILURE(check_transfer(seed)) << "seed=" << seed;
}

// Whether the host has a table, so that the chunks leave entries out.
INSTANTIATE_TEST_SUITE_P(Each, ContinuedSnapshot, testing::Bool());

}  // namespace
}  // namespace furlong::test_support
