#pragma once

#include <cstdint>

#include "core/no_time.hpp"

namespace furlong {

// A lower bound of (this host's clock - the publisher's clock). Adding it to an origin time gives the earliest local
// time at which the update can have arrived. The writer renews it before it appends a record that it does not cover.
struct ClockBound {
  std::int64_t offset_ns = kNoTimeNs;
  std::int64_t valid_until_ns = kNoTimeNs;  // Local time. After it, the bound decays at the drift rate.
  std::int64_t measured_ns = kNoTimeNs;     // Local time at which the publisher's host last contributed to it.

  [[nodiscard]] bool is_known() const noexcept { return offset_ns != kNoTimeNs; }
};

}  // namespace furlong
