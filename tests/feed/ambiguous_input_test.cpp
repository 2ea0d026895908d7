#include "feed/dbn_builder.hpp"
#include "feed/files/csv_file.hpp"
#include "feed/trace_helpers.hpp"
#include "support/expected_failure.hpp"

// Inputs that are still read with a wrong value, and not refused.
namespace furlong {
namespace {

using test_support::expect_failure;

std::uint64_t compute_volume(const TraceBlock& block) { return compute_state(block.updates).begin()->second.volume; }

TEST(AmbiguousInput, CsvThatIsCutInsideItsLastNumber) {
  const TraceBlock block = decode_bytes("time_ns,symbol,price,size\n1,A,1,15");
  expect_failure("truncated-csv", [&] { EXPECT_EQ(compute_volume(block), 1500U); });
}

TEST(AmbiguousInput, SizeThatPrintfRoundedToOneDigit) {
  const TraceBlock block = decode_bytes("time_ns,symbol,price,size\n1,A,1,1e+06\n");
  expect_failure("rounded-csv-size", [&] { EXPECT_EQ(compute_volume(block), 1'000'001U); });
}

TEST(AmbiguousInput, HoleBetweenCsvRangesAfterWhichTheStateIsTheSame) {
  const TemporaryDirectory directory;
  for (const std::int64_t begin_ns : {10, 40}) {
    auto range = open_bytes("time_ns,symbol,bid_price\n10,A,1\n20,A,2\n30,A,1\n40,A,3\n",
                            {.begin_time = FileTime{begin_ns}, .end_time = FileTime{begin_ns + 5}});
    static_cast<void>(
        directory.write_file(std::to_string(begin_ns), encode_trace(decode_trace(std::move(range)), write_csv_feed)));
  }
  const TraceBlock block = decode_paths({directory.get_path("*")});
  expect_failure("part-csvs-hide-downtime",
                 [&] { EXPECT_EQ(std::ranges::count(block.updates, UpdateKind::kFeedGap, &Update::kind), 1); });
}

TEST(AmbiguousInput, PipedCaptureOfMbp1AndTbbo) {
  DbnBuilder builder(3, {});
  builder.put_value(24, std::uint16_t{0xFFFF});
  for (const std::uint32_t sequence : {1, 1, 2, 2}) builder.add_book(1, 'T', {2, 1}, {1, 2}).put_value(44, sequence);
  std::array<int, 2> descriptors{};
  ASSERT_EQ(pipe(descriptors.data()), 0);
  const FileDescriptor read_end(descriptors[0]);
  const std::string& bytes = builder.get_bytes();
  ASSERT_EQ(write(FileDescriptor(descriptors[1]).get(), bytes.data(), bytes.size()), std::ssize(bytes));
  const TraceBlock block = decode_paths({"/dev/fd/" + std::to_string(read_end.get())});
  expect_failure("dbn-doubled-trades", [&] { EXPECT_EQ(compute_volume(block), 2U); });
}

}  // namespace
}  // namespace furlong
