#pragma once

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <string_view>

namespace furlong::test_support {

// Marks the assertions in `check` as expected to fail, for the README's known issue `bug_name`. The mark is strict: the
// test fails if all of them pass. Assertions about the set-up belong outside `check`.
template <typename Check>
void expect_failure(std::string_view bug_name, const Check& check) {
  ::testing::TestPartResultArray results;
  {
    const ::testing::ScopedFakeTestPartResultReporter reporter(&results);
    check();
  }
  for (int index = 0; index < results.size(); ++index) {
    if (results.GetTestPartResult(index).failed()) GTEST_SKIP() << "expected failure: " << bug_name;
  }
  ADD_FAILURE() << "the test of bug_name=" << bug_name << " passes; remove its mark and its known issue";
}

}  // namespace furlong::test_support
