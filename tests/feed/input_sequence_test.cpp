#include <fmt/format.h>
#include <sys/resource.h>

#include "feed/dbn_builder.hpp"
#include "feed/files/block_writer.hpp"
#include "feed/files/fixed_record_file.hpp"
#include "feed/trace_helpers.hpp"

namespace furlong {
namespace {

constexpr std::int64_t kStartTimeS = 1'700'000'000;

class InputSequence : public testing::Test {
 protected:
  // A trade in each second of [begin_s, end_s) after kStartTimeS.
  static std::string make_csv(std::string_view symbol, int begin_s, int end_s) {
    std::string text = "time_s,symbol,price,size\n";
    for (int second = begin_s; second < end_s; ++second)
      text += fmt::format("{},{},1,1\n", kStartTimeS + second, symbol);
    return text;
  }

  std::string write_feed(const std::string& symbol, int begin_s, int end_s,
                         decltype(&write_binary_feed) write = write_binary_feed) const {
    OutputFile output(directory_.get_path(symbol), WriteMode::kAtomic, false);
    write(*open_bytes(make_csv(symbol, begin_s, end_s)), output);
    return directory_.get_path(symbol);
  }

  TemporaryDirectory directory_;
};

TEST_F(InputSequence, RangeOfOverlappingBinaryInputsIsRefused) {
  const std::string plain = write_feed("A", 0, 5000);
  const std::string later = write_feed("B", 10, 5000);
  for (const std::string& earlier : {plain, directory_.write_file("A.zst", compress_zstd(read_file(plain)))}) {
    for (const int begin_s : {0, 20}) {
      const FileOptions options{.begin_time = FileTime{begin_s * kSecondNs, true},
                                .end_time = FileTime{30 * kSecondNs, true}};
      EXPECT_THAT([&] { decode_paths({earlier, later}, options); }, throws_error("must not overlap"));
    }
  }
}

TEST_F(InputSequence, EmptyFeedFileDelaysNothing) {
  const std::string empty = write_feed("B", 0, 0);
  const std::string fixed_empty = write_feed("C", 0, 0, write_fixed_record_feed);
  EXPECT_THAT(decode_paths({write_feed("A", 0, 2), empty, fixed_empty}).times_ns,
              testing::ElementsAre(0, 0, kSecondNs));
  EXPECT_THAT(decode_paths({empty, fixed_empty}).updates, testing::IsEmpty());
}

TEST_F(InputSequence, DateRangeOfAFileWithoutDatesIsRefused) {
  const std::string path = write_feed("A", 0, 10, write_fixed_record_feed);
  EXPECT_THAT([&] { decode_paths({path}, {.end_time = FileTime{(kStartTimeS + 5) * kSecondNs}}); },
              throws_error("has no dates"));
  EXPECT_EQ(compute_state(decode_paths({path}, {.end_time = FileTime{5 * kSecondNs}}).updates).at("A").volume, 5U);
}

TEST_F(InputSequence, MergesMoreFilesThanTheSoftDescriptorLimit) {
  std::vector<std::string> paths(200);
  for (std::size_t index = 0; index < paths.size(); ++index)
    paths[index] = directory_.write_file(fmt::to_string(index), make_csv(fmt::to_string(index), 0, 2));
  rlimit original{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &original), 0);
  const rlimit lowered{100, original.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &lowered), 0);
  TraceBlock block;
  EXPECT_NO_THROW(block = decode_paths(paths));
  setrlimit(RLIMIT_NOFILE, &original);
  EXPECT_EQ(compute_state(block.updates).size(), paths.size());
}

}  // namespace
}  // namespace furlong
