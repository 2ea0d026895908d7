#include <gtest/gtest.h>
#include <sys/mman.h>

#include "protocol/batch_encoder.hpp"
#include "protocol/message_decoder.hpp"
#include "segment/layout.hpp"

namespace furlong {
namespace {

class EncodingLimits : public testing::Test {
 protected:
  ClusterConfig config_{
      .stream = "test", .max_instruments = kMaxInstrumentLimit, .hosts = {{.address = 1, .is_recovery = true}}};
  Endpoint source_ = config_.get_endpoint(1, Port::kRecovery);
  Counters counters_{};
  BatchEncoder encoder_{config_};
  MessageDecoder decoder_{config_, 0, counters_};
};

TEST_F(EncodingLimits, RepairThatStartsWithAnUnknownOriginTimeCanBeServedAgain) {
  const Update update = make_quote(0, 1, {100, 101, 1, 1});
  const auto transfer_repair = [&](std::initializer_list<Record> records) {
    encoder_.begin_data(MessageType::kRepair, {2, 1});
    for (const Record& record : records) encoder_.add_update(record);
    std::int64_t last_origin_time_ns = 0;
    decoder_.visit_messages(encoder_.finish_data(), source_, [&](const Message& message) {
      last_origin_time_ns = message.updates.back().origin_time_ns;
    });
    return last_origin_time_ns;
  };
  const std::int64_t origin_time_ns = transfer_repair({{update, 1, kNoTimeNs}, {update, 2, kSecondNs}});
  EXPECT_LE(origin_time_ns, kSecondNs);
  EXPECT_EQ(transfer_repair({{update, 2, origin_time_ns}}), origin_time_ns);
  EXPECT_EQ(counters_[Counter::kDatagramsMalformed].get(), 0U);
}

TEST_F(EncodingLimits, SnapshotHasIndexesThatExceed24Bits) {
  const StreamPosition position{
      .epoch = {1, 1}, .next_sequence = 10, .instrument_count = kMaxInstrumentLimit, .former_symbol_count = 5};
  const std::uint64_t entry_count = position.instrument_count;
  // Pages that are only read take no memory.
  const std::size_t size_bytes = entry_count * sizeof(InstrumentState);
  void* const address =
      mmap(nullptr, size_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  ASSERT_NE(address, MAP_FAILED);
  const std::span entries(static_cast<InstrumentState*>(address), entry_count);
  entries.front().sequence = entries.back().sequence = 9;
  const auto transfer_changed_ids = [&](const EntrySpan& part, std::uint64_t base_sequence) {
    std::vector<std::uint64_t> ids;
    const DatagramBatch batch = encoder_.encode_chunks(
        position, part, {part.first_index, part.first_index + part.entries.size()}, base_sequence);
    decoder_.visit_messages(batch, source_, [&](const Message& message) {
      visit_entries(message.bytes, [&](std::uint32_t id, const InstrumentState& entry, auto /*value_bytes*/) {
        if (entry.sequence != 0) ids.push_back(id);
      });
    });
    return ids;
  };
  EXPECT_EQ(transfer_changed_ids({entry_count - 10, entries.last(10)}, 0), std::vector{entry_count - 1});
  EXPECT_EQ(transfer_changed_ids({kFirstFormerIndex, entries.last(5)}, 0), std::vector{kFirstFormerIndex + 4});
  EXPECT_EQ(transfer_changed_ids({0, entries}, 9), (std::vector<std::uint64_t>{0, entry_count - 1}));
  munmap(address, size_bytes);
}

}  // namespace
}  // namespace furlong
