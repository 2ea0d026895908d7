#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "metrics/stale_reason.hpp"
#include "metrics/standby_readiness.hpp"
#include "metrics/statistics_file.hpp"
#include "protocol/cluster_config.hpp"
#include "segment/segment_view.hpp"

// What the log, `furlong top`, `furlong doctor` and the metrics derive from a host's segment and statistics files.
namespace furlong {

// Empty if the segment has no usable table.
[[nodiscard]] std::optional<StreamState> read_head_with_retries(const SegmentView& view) noexcept;

// The host's publisher or receiver; null if it is not running.
[[nodiscard]] const ProcessStatistics* find_writer(std::span<const ProcessStatistics> processes) noexcept;

// Why a reader that has processed the whole ring would not be live.
[[nodiscard]] StaleReason diagnose_segment(const SegmentView& view) noexcept;

// Why the reader with these counters is not live at now_ns.
[[nodiscard]] StaleReason diagnose_reader(const Counters& counters, bool has_writer, std::int64_t now_ns) noexcept;

// True if the daemon with these counters has stopped polling, so that its gauges are out of date.
[[nodiscard]] bool is_stalled(const Counters& counters) noexcept;

// Why the publisher with these counters is neither active nor a ready standby. Otherwise kReady.
[[nodiscard]] StandbyReadiness get_readiness(const Counters& counters) noexcept;

// Names the last host that sent this daemon another wire format. Empty if none did.
[[nodiscard]] std::string describe_wire_format_mismatch(const ClusterConfig& cluster, const Counters& counters);

// True if the feed announced the close: most instruments are closed, and none is trading, in an
// auction or in pre-open. It reads the table only up to the first such instrument, so it does not slow the writer.
[[nodiscard]] bool is_market_closed(const SegmentView& view, const StreamState& head, std::int64_t now_ns) noexcept;

}  // namespace furlong
