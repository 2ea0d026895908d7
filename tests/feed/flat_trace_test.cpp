#include "feed/files/market_table.hpp"
#include "feed/trace_helpers.hpp"

namespace furlong {
namespace {

// A snapshot becomes a feed gap, after which a definition alone makes no status or volume valid.
class FlatTraceAfterASnapshot : public testing::Test {
 protected:
  void SetUp() override {
    append_entry(make_definition(0, 1, make_symbol("A")));
    append_entry(make_quote(0, 1, {1, 2, 3, 4}));
  }

  void append_entry(const Update& entry) {
    table_.apply_entry(entry);
    block_.append(0, entry);
  }

  void append_snapshot() {
    MarketTable(table_).emit_snapshot([this](const Update& entry) { append_entry(entry); });
  }

  std::uint8_t get_valid_fields(const std::string& symbol) {
    return compute_state(decode_trace(std::make_unique<BufferedTrace>(block_)).updates).at(symbol).valid_fields;
  }

  MarketTable table_;
  TraceBlock block_;
};

TEST_F(FlatTraceAfterASnapshot, NewSymbolOfAnIdHasItsDefaultsButAFormerOneHasNone) {
  append_entry(make_status(0, 1, TradingStatus::kHalted));
  append_entry(make_trade(0, 1, {1, 5}));
  append_snapshot();
  append_entry(make_definition(0, 2, make_symbol("B")));
  EXPECT_EQ(get_valid_fields("B"), kInitialFields);
  append_entry(make_definition(1, 3, make_symbol("A")));
  EXPECT_EQ(get_valid_fields("A"), kDefinitionValid);
}

}  // namespace
}  // namespace furlong
