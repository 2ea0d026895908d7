#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "furlong/subscriber.hpp"

namespace furlong {

// Returns a value for SubscriberOptions::recording. It is in furlong::backtest, because it needs that one's libraries.
//
// `path` is the output of `furlong record`, without a part's number. The recorder may still be running. The replay
// starts after SubscriberOptions::start_after, or else at the updates that were recorded from start_time_ns on, which
// counts from the Unix epoch, or else at the recording's start. The subscriber's constructor opens the files, and
// throws std::runtime_error if they are unreadable, of another stream or of selected symbols.
[[nodiscard]] std::shared_ptr<const Recording> open_recording(std::string path,
                                                              std::optional<std::int64_t> start_time_ns = {});

}  // namespace furlong
