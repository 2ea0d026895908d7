#pragma once

#include <cstdint>
#include <span>

#include "scenario/checker/reader_history.hpp"

namespace furlong::scenario {

struct EpochSummary {
  std::size_t epoch_count = 0;
  std::uint64_t feed_updates_lost = 0;
};

// Checks that all readers agree on the feed position of each (epoch, sequence). check_content compares each reader's
// updates with the feed at its own positions, so together they show that a number has one content. Call it after that.
[[nodiscard]] EpochSummary check_epochs(std::span<ReaderHistory* const> readers, const RunDescription& run,
                                        const FeedHistory& feed, ViolationList& violations);

}  // namespace furlong::scenario
