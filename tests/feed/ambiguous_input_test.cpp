#include "feed/files/csv_file.hpp"
#include "feed/trace_helpers.hpp"
#include "support/expected_failure.hpp"

// Inputs that are still read with a wrong value, and not refused.
namespace furlong {
namespace {

using test_support::expect_failure;

TEST(AmbiguousInput, HoleBetweenCsvRangesWithOnlyAStatusThatChangedBack) {
  const TemporaryDirectory directory;
  for (const std::int64_t begin_ns : {10, 40}) {
    auto range = open_bytes(
        "time_ns,symbol,kind,status\n10,A,status,trading\n20,A,status,halted\n30,A,status,trading\n40,A,status,"
        "closed\n",
        {.begin_time = FileTime{begin_ns}, .end_time = FileTime{begin_ns + 5}});
    static_cast<void>(
        directory.write_file(std::to_string(begin_ns), encode_trace(decode_trace(std::move(range)), write_csv_feed)));
  }
  const TraceBlock block = decode_paths({directory.get_path("*")});
  expect_failure("part-csvs-hide-downtime",
                 [&] { EXPECT_EQ(std::ranges::count(block.updates, UpdateKind::kFeedGap, &Update::kind), 1); });
}

}  // namespace
}  // namespace furlong
