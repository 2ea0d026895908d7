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

// If a reader's state was complete in one of RunDescription::complete_feed_intervals, it and the publisher's feed
// give every field, so no reader may end without one. Call it after check_content.
void check_lost_state(std::span<ReaderHistory* const> readers, const RunDescription& run, const FeedHistory& feed);

}  // namespace furlong::scenario
