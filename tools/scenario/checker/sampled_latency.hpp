#pragma once

#include <array>
#include <span>

#include "scenario/checker/reader_history.hpp"

namespace furlong::scenario {

// The latency of the sampled updates from origin_times_ns, which is indexed like TimeSamples. An update that was lost
// to a gap is as late as the snapshot that covers it. The result is indexed by kBurstBit.
[[nodiscard]] std::array<Histogram, 2> measure_sampled_latency(const ReaderHistory& reader, const FeedHistory& feed,
                                                               std::span<const std::int64_t> origin_times_ns);

}  // namespace furlong::scenario
