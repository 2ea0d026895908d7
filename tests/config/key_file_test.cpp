#include "config/key_file.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

#include <filesystem>
#include <fstream>

#include "config/config.hpp"
#include "support/temporary_directory.hpp"

namespace furlong {
namespace {

using std::filesystem::perms;
using testing::AllOf;
using testing::HasSubstr;
using testing::Not;
using testing::ThrowsMessage;

class KeyFileTest : public testing::Test {
 protected:
  void write_text(const std::string& text) const {
    std::ofstream(path) << text;
    std::filesystem::permissions(path, perms::owner_read | perms::owner_write);
  }

  TemporaryDirectory directory;
  std::string path = std::string(directory.get_path()) + "/cluster.key";
  std::vector<SecretKey> keys{generate_secret_key(), generate_secret_key()};
};

TEST_F(KeyFileTest, NewFileIsPrivateAndReplacesNone) {
  create_key_file(path, keys);
  EXPECT_EQ(std::filesystem::status(path).permissions(), perms::owner_read | perms::owner_write);
  EXPECT_THROW(create_key_file(path, {generate_secret_key()}), std::system_error);
  EXPECT_EQ(read_key_file(path).keys, keys);
  EXPECT_NE(keys[0], keys[1]);
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(directory.get_path()), {}), 1);
}

TEST_F(KeyFileTest, ReplacementKeepsThePermissionsAndASymbolicLink) {
  create_key_file(path, {keys[1]});
  std::filesystem::permissions(path, perms::owner_read | perms::group_read);
  std::filesystem::create_symlink(path, path + ".link");
  replace_key_file(path + ".link", {keys, true});
  EXPECT_TRUE(read_key_file(path).is_last_pending);
  EXPECT_EQ(read_key_file(path).keys, keys);
  EXPECT_EQ(std::filesystem::status(path).permissions(), perms::owner_read | perms::group_read);
}

TEST_F(KeyFileTest, ErrorNamesTheCauseAndNoKey) {
  const std::string key(64, 'a');
  const auto expect_error = [&](const std::string& expected) {
    EXPECT_THAT([&] { return read_key_file(path); },
                ThrowsMessage<ConfigError>(AllOf(HasSubstr(path), HasSubstr(expected), Not(HasSubstr("aaaaaaaa")))));
  };
  expect_error("furlong key create");
  for (const auto& [text, expected] : std::initializer_list<std::pair<std::string, std::string>>{
           {"", "key_count=0"},
           {key + "a", "key 1 is not"},
           {key + "\n" + key.substr(1) + "g", "key 2 is not"},
           {"-1" + key.substr(2), "key 1 is not"},
           {fmt::format("{0} {0} {0} {0} {0}", key), "key_count=5"}}) {
    write_text(text);
    expect_error(expected);
  }
  write_text(key + "\r\n\n");
  EXPECT_EQ(read_key_file(path).keys.size(), 1U);
  std::filesystem::permissions(path, perms::others_read, std::filesystem::perm_options::add);
  expect_error("chmod o=");
}

}  // namespace
}  // namespace furlong
