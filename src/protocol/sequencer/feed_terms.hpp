#pragma once

#include <cstdint>

#include "protocol/sequencer/source_clock.hpp"

namespace furlong {

// While a FeedAdmission's state is ordinary, it publishes each valid batch that continues the stream's session as it
// is, provided that the batch meets these terms. Another thread can then do that without the admission.
struct FeedTerms {
  std::int64_t min_feed_time_ns = 0;
  std::int64_t min_origin_time_ns = 0;
  SourceClock::Bound clock_bound;
};

}  // namespace furlong
