// Which defaults a definition makes valid, after each way in which a publisher can get its table.

#include <gtest/gtest.h>

#include "protocol/receiver/snapshot_assembler.hpp"
#include "protocol/state_table.hpp"
#include "segment/invalid_update.hpp"
#include "support/snapshot_chunks.hpp"
#include "support/test_host.hpp"

namespace furlong::test_support {
namespace {

constexpr std::uint32_t kIdCount = 2048;
constexpr std::uint8_t kDefaults = kStatusValid | kVolumeValid;

enum class Transfer : std::uint8_t { kNone, kRestart, kCopy, kSnapshot, kPartialSnapshot };

class FormerSymbols : public testing::TestWithParam<Transfer> {
 protected:
  FormerSymbols() { writer_->install({.epoch = {1, 1}}, {}, {}, 0); }

  void publish_update(const Update& update) {
    writer_->append_update(update.instrument_id < kIdCount ? update : make_replacement(update, kIdCount), 1);
    writer_->commit();
  }
  void open_instrument(std::uint32_t instrument_id, const std::string& symbol) {
    publish_update(define_symbol(instrument_id, symbol));
    publish_update(make_trade(instrument_id, 0, {1, 100}));
    publish_update(make_status(instrument_id, 0, TradingStatus::kHalted));
  }
  int define_and_get_defaults(std::uint32_t instrument_id, const std::string& symbol) {
    publish_update(define_symbol(instrument_id, symbol));
    return writer_->get_entry(instrument_id).valid_fields & kDefaults;
  }

  void transfer_table() {
    if (GetParam() == Transfer::kNone) return;
    if (GetParam() == Transfer::kRestart) {
      writer_->stop();
      writer_ = std::make_unique<SegmentWriter>(segment_.get_bytes());
      return;
    }
    StateTable table(kIdCount);
    ASSERT_TRUE(table.copy_from(*writer_));
    const StreamPosition position = table.get_position();
    const std::span entries = table.make_snapshot_entries();
    const bool is_partial = GetParam() == Transfer::kPartialSnapshot;
    std::vector<std::vector<std::byte>> chunks;
    for (const Range& indexes : {get_index_range(position, 0), get_index_range(position, kFirstFormerIndex)}) {
      for (std::uint64_t index = indexes.begin; index < indexes.end; ++index)
        chunks.push_back(encode_chunk(*writer_, {index, index + 1}, is_partial ? position.next_sequence : 0));
    }
    if (!is_partial) writer_->install({}, {}, {}, 0);
    if (GetParam() == Transfer::kCopy) return writer_->install(position, entries, {}, 0);
    SnapshotAssembler assembler(*writer_);
    if (is_partial) assembler.set_base({position.epoch, position.next_sequence});
    for (const std::vector<std::byte>& chunk : chunks) ASSERT_TRUE(assembler.add_chunk({.bytes = chunk}, 0));
    ASSERT_TRUE(assembler.is_complete());
    writer_->install(assembler.get_position().value_or(StreamPosition{}), assembler.make_entries(), {}, 0);
  }

 private:
  MemorySegment segment_{{.max_instruments = kIdCount, .ring_slots = 1024, .max_age_ns = 1}};
  std::unique_ptr<SegmentWriter> writer_ = std::make_unique<SegmentWriter>(segment_.get_bytes());
};

TEST_P(FormerSymbols, RenamesAffectOnlyTheSymbolsThatReturn) {
  for (std::uint32_t index = 0; index <= 100; ++index) open_instrument(index % 3, "OLD" + std::to_string(index));
  transfer_table();
  for (std::uint32_t index = 0; index < 1000; ++index) {
    ASSERT_EQ(define_and_get_defaults(3 + index, "NEW" + std::to_string(index)), kDefaults) << index;
  }
  for (std::uint32_t index = 0; index <= 100; ++index) {
    ASSERT_EQ(define_and_get_defaults(1100 + index, "OLD" + std::to_string(index)), 0) << index;
  }
}

TEST_P(FormerSymbols, ReturningSymbolLacksOnlyTheFieldsThatItHad) {
  publish_update(define_symbol(0, "IBM"));
  publish_update(make_trade(0, 0, {1, 100}));
  publish_update(define_symbol(0, "BAC"));
  publish_update(define_symbol(0, "AIG"));
  transfer_table();
  EXPECT_EQ(define_and_get_defaults(1, "IBM"), kStatusValid);
  EXPECT_EQ(define_and_get_defaults(2, "BAC"), kDefaults);
}

TEST_P(FormerSymbols, SymbolFromAnIdOverTheLimitHasNoDefaults) {
  open_instrument(kIdCount, "IBM");
  transfer_table();
  publish_update(define_symbol(0, "BAC"));
  open_instrument(kIdCount + 1, "BAC");
  publish_update(make_status(0, 0, TradingStatus::kUnspecified));
  EXPECT_EQ(define_and_get_defaults(1, "IBM"), 0);
  EXPECT_EQ(define_and_get_defaults(2, "BAC"), 0);
  EXPECT_EQ(define_and_get_defaults(3, "AIG"), kDefaults);
}

TEST_P(FormerSymbols, FullListForgetsNoSymbol) {
  constexpr std::uint32_t kSymbolCount = kIdCount + 10;
  for (std::uint32_t index = 0; index < kSymbolCount; ++index) open_instrument(0, "OLD" + std::to_string(index));
  transfer_table();
  for (std::uint32_t index = 0; index < kSymbolCount; ++index) {
    ASSERT_EQ(define_and_get_defaults(1, "OLD" + std::to_string(index)), 0) << index;
  }
}

INSTANTIATE_TEST_SUITE_P(Each, FormerSymbols,
                         testing::Values(Transfer::kNone, Transfer::kRestart, Transfer::kCopy, Transfer::kSnapshot,
                                         Transfer::kPartialSnapshot));

}  // namespace
}  // namespace furlong::test_support
