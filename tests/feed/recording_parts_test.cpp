#include "feed/files/recording_parts.hpp"

#include "feed/dbn_builder.hpp"
#include "feed/recorded_stream.hpp"

namespace furlong {
namespace {

using testing::ElementsAre;

class RecordingParts : public testing::Test {
 protected:
  void record_trade(Price price) {
    RecordingOutput output(options_, price * kSecondNs);
    TraceBlock block;
    block.append(0, make_trade(0, 0, {price, 1}));
    output.write_block(block.get_buffer());
    output.finish();
  }

  std::vector<std::string> list_files() const {
    std::vector<std::string> names;
    for (const InputFile& file : find_input_files(std::array{directory_.get_path("*")}))
      names.push_back(std::filesystem::path(file.path).filename());
    return names;
  }

  void compress_file(const std::string& name) const {
    static_cast<void>(directory_.write_file(name + ".zst", compress_zstd(read_file(directory_.get_path(name)))));
    std::filesystem::remove(directory_.get_path(name));
  }

  TemporaryDirectory directory_;
  RecordingOptions options_{.path = directory_.get_path("day"), .rotate_size_bytes = 1};
};

TEST_F(RecordingParts, NumberingContinuesIfOnlyAnEmptyPartRemains) {
  static_cast<void>(directory_.write_file("day.000007", ""));
  static_cast<void>(RecordingOutput(options_, 0));  // A restart that fails before its first block.
  record_trade(1);
  record_trade(2);
  EXPECT_THAT(list_files(), ElementsAre("day.000007", "day.000008"));
}

TEST_F(RecordingParts, NumberingContinuesAfterACompressedPart) {
  record_trade(1);
  compress_file("day.000001");
  record_trade(2);
  EXPECT_THAT(list_files(), ElementsAre("day.000001.zst", "day.000002"));
}

TEST_F(RecordingParts, NumberingContinuesAfterAPartThatItCannotDecompress) {
  static_cast<void>(directory_.write_file("day.000004.xz", "\3757zXZ"));
  record_trade(1);
  EXPECT_THAT(list_files(), ElementsAre("day.000004.xz", "day.000005"));
}

TEST_F(RecordingParts, CompressedEmptyPartIsSkipped) {
  record_trade(1);
  static_cast<void>(directory_.write_file("day.000002", ""));
  static_cast<void>(directory_.write_file("day.000003", "FURL"));
  for (const std::string& name : list_files()) compress_file(name);
  std::vector<std::string> warnings;
  EXPECT_THAT(decode_paths({options_.path + ".*"}, collect_warnings(warnings)).updates,
              ElementsAre(make_trade(0, 0, {1, 1})));
  EXPECT_EQ(warnings.size(), 2U);
}

TEST_F(RecordingParts, OverwriteRemovesBothFormsOfTheRecordingAndNoOtherFile) {
  record_trade(1);
  record_trade(2);
  options_ = {.path = options_.path, .should_overwrite = true};
  const std::string other_path = directory_.write_file("day.240108", "time_ns,symbol,price,size\n");
  record_trade(3);
  EXPECT_THAT(list_files(), ElementsAre("day", "day.240108"));
  std::filesystem::remove(other_path);
  options_.rotate_size_bytes = 1;
  record_trade(4);
  EXPECT_THAT(list_files(), ElementsAre("day.000001"));
}

TEST_F(RecordingParts, OverwriteRemovesNothingIfAPartHasAnUnsupportedCompression) {
  record_trade(1);
  options_.should_overwrite = true;
  for (const std::string name : {"day.000002.xz", "day.000002.bz2", "day.000002.lz4", "day.000002.zip"}) {
    const std::string path = directory_.write_file(name, "compressed");
    EXPECT_THAT([&] { record_trade(2); }, throws_error(name + ": --overwrite cannot verify"));
    EXPECT_THAT(list_files(), ElementsAre("day.000001", name));
    std::filesystem::remove(path);
  }
  record_trade(2);
  EXPECT_THAT(list_files(), ElementsAre("day.000001"));
}

TEST_F(RecordingParts, OverwriteIsRefusedWhileAnotherRecorderRuns) {
  const RecordingOutput running({.path = options_.path}, 0);
  options_.should_overwrite = true;
  for (const std::uint64_t rotate_size_bytes : {0, 1}) {
    options_.rotate_size_bytes = rotate_size_bytes;
    EXPECT_THAT([&] { record_trade(1); }, throws_error("another recorder is writing"));
  }
  EXPECT_THAT(list_files(), ElementsAre("day"));
}

TEST_F(RecordingParts, ReadOnlyLockFileOfAnotherUserIsUsable) {
  using std::filesystem::perms;
  std::filesystem::permissions(directory_.get_path(), perms::all);
  std::filesystem::permissions(directory_.write_file(".day.lock", ""),
                               perms::owner_read | perms::group_read | perms::others_read);
  const uid_t user_id = geteuid();
  if (user_id == 0 && seteuid(65534) != 0) GTEST_SKIP() << "root cannot become another user here";
  EXPECT_NO_THROW(static_cast<void>(lock_parts(options_.path)));
  ASSERT_EQ(seteuid(user_id), 0);
}

}  // namespace
}  // namespace furlong
