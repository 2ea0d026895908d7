#include <gtest/gtest.h>
#include <sys/resource.h>

#include <string>
#include <vector>

#include "client/instrument_table.hpp"
#include "client/subscription.hpp"

namespace furlong {
namespace {

std::int64_t get_page_fault_count() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_minflt;
}

TEST(InstrumentTable, AcceptsTheDefinitionsOfASessionWithoutPageFaults) {
#ifdef __SANITIZE_ADDRESS__
  GTEST_SKIP() << "AddressSanitizer's shadow memory causes page faults";
#endif
  std::vector<Update> definitions(40'000);
  for (std::uint32_t id = 0; id < definitions.size(); ++id) {
    definitions[id] = make_definition(id, 0, Symbol::parse("S" + std::to_string(id)).value_or(Symbol{}));
  }
  InstrumentTable table(false, 0);
  table.reserve_ids(131'072);

  const std::int64_t first_count = get_page_fault_count();
  for (const Update& definition : definitions) ASSERT_TRUE(table.accept_definition(definition));
  // The limit allows for code pages. An untouched array of ids would add 39.
  EXPECT_LT(get_page_fault_count() - first_count, 20);
}

TEST(InstrumentTable, NoSingleAdditionNeedsAWholeRebuild) {
  InstrumentTable table(true, 0);
  Subscription subscription(table, {.prefixes = {"P"}});
  table.reserve_ids(131'072);
  for (std::uint32_t id = 0; id < 40'000; ++id) {
    ASSERT_TRUE(table.prepare_handles(1, 0)) << "id=" << id;
    const std::string text = (id < 20'000 ? "S" : "P") + std::to_string(id);
    const Symbol symbol = Symbol::parse(text).value_or(Symbol{});
    if (id < 20'000) static_cast<void>(subscription.add_symbol(text));
    ASSERT_TRUE(table.accept_definition(make_definition(id, 0, symbol)));
    ASSERT_EQ(table.find_symbol(symbol), id);
  }
}

TEST(InstrumentTable, ReusesItsUserValuesForANewSegment) {
  InstrumentTable table(false, 0);
  table.reserve_ids(1024, 2);
  const UserValue* const first_row = table.get_user_values().open_row(0).data();
  table.reserve_ids(1024, 2);
  EXPECT_EQ(table.get_user_values().open_row(0).data(), first_row);
}

}  // namespace
}  // namespace furlong
