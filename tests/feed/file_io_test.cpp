#include "feed/files/file_io.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <string>
#include <vector>

#include "support/temporary_directory.hpp"

namespace {
std::vector<std::string> synchronized_paths;
}  // namespace

// The linker's --wrap=fsync option dictates these names.
// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" int __real_fsync(int descriptor);
extern "C" int __wrap_fsync(int descriptor) {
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

}  // namespace
}  // namespace furlong
