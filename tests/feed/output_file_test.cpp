#include "feed/files/output_file.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <string>
#include <vector>

#include "feed/fsync_hook.hpp"
#include "feed/trace_helpers.hpp"

namespace {
std::vector<std::string> synchronized_paths;
}  // namespace

// The linker's --wrap=fsync option dictates these names.
// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" int __real_fsync(int descriptor);
extern "C" int __wrap_fsync(int descriptor) {
  if (const auto& hook = furlong::get_fsync_hook()) {
    hook();
    return 0;
  }
  synchronized_paths.push_back(std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor)));
  return __real_fsync(descriptor);
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

namespace furlong {
namespace {

TEST(OutputFile, CommitSynchronizesTheContentAndThenTheName) {
  for (const WriteMode mode : {WriteMode::kAtomic, WriteMode::kInPlace}) {
    const TemporaryDirectory temporary_directory;
    const std::string directory = std::filesystem::canonical(temporary_directory.get_path());
    OutputFile file(directory + "/output", mode, false);
    file.append_value(1);
    synchronized_paths.clear();
    file.commit();
    EXPECT_THAT(synchronized_paths, testing::ElementsAre(testing::StartsWith(directory + "/output"), directory));
  }
}

TEST(OutputFile, ReplacesAFileOnlyOnRequestAndOnlyAtCommit) {
  const TemporaryDirectory directory;
  const std::string path = directory.write_file("existing", "old");
  for (const WriteMode mode : {WriteMode::kAtomic, WriteMode::kInPlace}) {
    EXPECT_THAT([&] { OutputFile(path, mode, false); }, throws_error("the file exists"));
  }
  OutputFile(path, WriteMode::kAtomic, true).append_value('x');
  EXPECT_EQ(read_file(path), "old");
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(directory.get_path()), {}), 1);
  OutputFile output(path, WriteMode::kAtomic, true);
  output.append_value('x');
  output.commit();
  EXPECT_EQ(read_file(path), "x");
}

}  // namespace
}  // namespace furlong
