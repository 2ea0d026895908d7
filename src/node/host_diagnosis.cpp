#include "node/host_diagnosis.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <unordered_map>

#include "config/config.hpp"
#include "furlong/events.hpp"
#include "segment/stream_diagnosis.hpp"
#include "wire/wire.hpp"

namespace furlong {
namespace {

// A sink of SegmentView::copy_table for the status updates that are in the ring, and may not be in the table yet.
struct PendingStatusSink {
  static bool begin(const StreamState& /*checkpoint*/) noexcept { return true; }
  static bool needs_all_entries() noexcept { return false; }
  static bool needs_entry(std::uint32_t /*instrument_id*/) noexcept { return false; }
  static void on_entry(std::uint32_t /*instrument_id*/, const InstrumentState& /*entry*/) noexcept {}
  bool on_update(const Record& record, const detail::FeedGapMark& /*feed_gap*/) {
    if (record.update.kind == UpdateKind::kStatus) records[record.update.instrument_id] = record;
    return true;
  }

  std::unordered_map<std::uint32_t, Record> records;  // The last of each instrument id.
};

}  // namespace

std::optional<StreamState> read_head_with_retries(const SegmentView& view) noexcept {
  constexpr int kMaxAttemptCount = 16;  // An attempt fails if it races with the writer's checkpoint.
  std::optional<StreamState> head;
  for (int attempt = 0; attempt < kMaxAttemptCount && !head; ++attempt) head = view.read_head();
  return head;
}

const ProcessStatistics* find_writer(std::span<const ProcessStatistics> processes) noexcept {
  const auto writer = std::ranges::find_if(processes, [](const ProcessStatistics& process) {
    return process.role == Role::kPublisher || process.role == Role::kReceiver;
  });
  return writer != processes.end() ? &*writer : nullptr;
}

StaleReason diagnose_segment(const SegmentView& view) noexcept {
  const std::int64_t now_ns = get_time_ns();
  const std::optional<StreamState> head = read_head_with_retries(view);
  if (!head) return StaleReason::kNoSnapshot;
  if (get_age_ns(*head, now_ns) <= view.get_geometry().max_age_ns) return StaleReason::kNone;
  return diagnose_stream(*head, view.get_geometry().max_age_ns, now_ns);
}

StaleReason diagnose_reader(const Counters& counters, bool has_writer, std::int64_t now_ns) noexcept {
  if (static_cast<std::int64_t>(counters[Counter::kLastPollTimeNs].get()) < now_ns - kSecondNs) {
    return StaleReason::kNotPolling;
  }
  if (static_cast<Status>(counters[Counter::kReaderStatus].get()) == Status::kLive) return StaleReason::kNone;
  return has_writer ? static_cast<StaleReason>(counters[Counter::kStaleReason].get()) : StaleReason::kNoWriter;
}

bool is_stalled(const Counters& counters) noexcept {
  const auto poll_time_ns = static_cast<std::int64_t>(counters[Counter::kLastPollTimeNs].get());
  return poll_time_ns != 0 && poll_time_ns < get_time_ns() - kSecondNs;
}

StandbyReadiness get_readiness(const Counters& counters) noexcept {
  if (is_stalled(counters)) return StandbyReadiness::kStalled;
  const auto readiness = static_cast<StandbyReadiness>(counters[Counter::kStandbyReadiness].get());
  // The counter is also 0 until a starting publisher has set it.
  const bool is_ready = counters[Counter::kIsStandbyReady].get() != 0 || counters[Counter::kIsActive].get() != 0;
  return readiness == StandbyReadiness::kReady && !is_ready ? StandbyReadiness::kNoStream : readiness;
}

std::string describe_wire_format_mismatch(const ClusterConfig& cluster, const Counters& counters) {
  const auto address = static_cast<std::uint32_t>(counters[Counter::kOtherWireFormatAddress].get());
  if (address == 0) return {};
  return fmt::format("host {} sent wire_format={}, but this host has wire_format={}",
                     describe_host_address(cluster, address), counters[Counter::kOtherWireFormat].get(),
                     kWireFormatVersion);
}

bool is_market_closed(const SegmentView& view, const StreamState& head, std::int64_t now_ns) noexcept {
  constexpr std::int64_t kMinSilenceNs = 500 * kMillisecondNs;  // Shorter than the time to blind.
  const bool is_silent = get_age_ns(head, now_ns) >= kMinSilenceNs;
  PendingStatusSink pending;
  if (!view.copy_table(pending)) pending.records.clear();
  const std::uint64_t end_id = std::min<std::uint64_t>(head.instrument_count, view.get_geometry().max_instruments);
  std::uint64_t defined_count = 0;
  std::uint64_t closed_count = 0;
  for (std::uint32_t instrument_id = 0; instrument_id < end_id; ++instrument_id) {
    InstrumentState state;
    if (!view.read_entry(instrument_id, state)) return false;
    if (state.is_defined == 0) continue;
    const auto match = pending.records.find(instrument_id);
    if (match != pending.records.end() && match->second.sequence > state.sequence) {
      detail::apply_update(state, match->second.update, match->second.sequence, head.feed_gap);
    }
    if (state.status == TradingStatus::kTrading || state.status == TradingStatus::kAuction ||
        state.status == TradingStatus::kPreOpen) {
      return false;
    }
    ++defined_count;
    // A feed gap may have hidden the opening.
    const bool is_known = is_silent || (state.sequence >= head.feed_gap.sequence && state.has_valid(kStatusValid));
    closed_count += is_known && state.status == TradingStatus::kClosed ? 1 : 0;
  }
  return 2 * closed_count > defined_count;
}

}  // namespace furlong
