#pragma once

#include <gtest/gtest.h>

#include "segment/line_group.hpp"

namespace furlong::test_support {

// Its parameter is the size in bits of the widest vectors that the segment's code may use.
class VectorWidthTest : public testing::TestWithParam<int> {
 protected:
  void SetUp() override { enable_vectors(GetParam()); }
  void TearDown() override { enable_vectors(512); }

 private:
  void enable_vectors(int max_bits) const {
    is_avx2_enabled = has_avx2_ && max_bits >= 256;
#if defined(FURLONG_HAS_LINE_GROUPS)
    is_avx512_enabled = has_avx512_ && max_bits >= 512;
#endif
  }

  bool has_avx2_ = is_avx2_enabled;
#if defined(FURLONG_HAS_LINE_GROUPS)
  bool has_avx512_ = is_avx512_enabled;
#endif
};

}  // namespace furlong::test_support
