#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include "feed/trace.hpp"

namespace furlong {

// The entries scheduled in [begin_ns, end_ns), with times from begin_ns, after a snapshot of the state before them.
// An event that spans either bound counts as before it.
// Unless check_rest is null, the read after the last entry passes what remains of `trace` to it.
[[nodiscard]] std::unique_ptr<Trace> select_time_range(std::unique_ptr<Trace> trace, std::int64_t begin_ns,
                                                       std::int64_t end_ns,
                                                       std::function<void(Trace&)> check_rest = nullptr);

// `trace` with the ids of an InstrumentIdMap. `name` identifies the input in errors.
[[nodiscard]] std::unique_ptr<Trace> limit_instrument_ids(std::unique_ptr<Trace> trace, std::uint32_t max_instruments,
                                                          std::string name);

// The feed that gives a publisher the same valid fields as `trace` has at each point: a snapshot becomes a feed gap and
// a refresh. Only the freshness markers remain. With on_stale_period they are removed too, and it is called whenever a
// stale period of some length, or without an end, is.
[[nodiscard]] std::unique_ptr<Trace> flatten_snapshots(std::unique_ptr<Trace> trace,
                                                       std::function<void()> on_stale_period = nullptr);

}  // namespace furlong
