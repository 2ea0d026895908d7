#pragma once

#include <gtest/gtest.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <string>
#include <string_view>

namespace furlong {

class TemporaryDirectory {
 public:
  TemporaryDirectory() : path_(testing::TempDir() + "furlong-test-XXXXXX") {
    EXPECT_NE(mkdtemp(path_.data()), nullptr);
  }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() { std::filesystem::remove_all(path_); }

  [[nodiscard]] std::string get_path(const std::string& name = "") const { return path_ + "/" + name; }
  [[nodiscard]] std::string write_file(const std::string& name, std::string_view contents) const {
    std::ofstream(get_path(name), std::ios::binary) << contents;
    return get_path(name);
  }

 private:
  std::string path_;
};

}  // namespace furlong
