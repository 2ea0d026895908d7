#pragma once

#include <algorithm>
#include <cstring>
#include <stdexcept>
#include <string>
#include <string_view>

#include "feed/feed_factory.hpp"
#include "feed/files/trace_filters.hpp"
#include "feed/live/line_arbiter.hpp"
#include "feed/live/live_format.hpp"
#include "feed/memory_file.hpp"
#include "feed/refreshing_trace.hpp"
#include "protocol/sequencer/feed_admission.hpp"
#include "support/checking_feed_sink.hpp"

namespace furlong {

inline constexpr std::uint32_t kContractMaxInstruments = 64;
inline constexpr std::string_view kContractStream = "test";
inline constexpr std::int64_t kContractTimeNs = CheckingFeedSink::kWallOffsetNs;

// What a parser did with arbitrary bytes.
struct ContractResult {
  std::string_view violation;  // Empty if the contract held.
  bool is_accepted = false;
};

inline bool is_valid_update(const Update& update) {
  return validate_update(update, kContractMaxInstruments) == PublishResult::kAccepted;
}

// A file either fails with a printable error that names it, or plays as valid messages in sequence and time order.
inline ContractResult check_file_contract(std::string_view bytes) {
  try {
    auto trace = flatten_snapshots(open_bytes(bytes, {.max_instruments = kContractMaxInstruments}));
    PacedSource source(
        std::make_unique<RefreshingTrace>(std::move(trace), kMaxScheduledTimeNs, kContractMaxInstruments),
        {.start_time_ns = 1});
    std::int64_t time_ns = 0;
    std::uint64_t next_sequence = 1;
    while (!source.is_finished()) {
      const FeedBatch* message = source.poll(2 * kMaxScheduledTimeNs);
      if (message == nullptr) continue;
      if (message->first_sequence < next_sequence) return {"a sequence repeats"};
      if (message->arrival_time_ns < time_ns) return {"time decreases"};
      if (!std::ranges::all_of(message->updates, is_valid_update)) return {"an update is invalid"};
      time_ns = message->arrival_time_ns;
      next_sequence = message->first_sequence + message->updates.size();
    }
    return {.is_accepted = true};
  } catch (const std::runtime_error& error) {
    const std::string_view message = error.what();
    if (!message.starts_with("input: ")) return {"the error does not name the file"};
    if (std::ranges::any_of(message, [](unsigned char value) { return value < ' '; }))
      return {"the error has a control character"};
    return {};
  }
}

// Removes one datagram from `bytes`, where it follows a size byte and a control byte. An even control byte repairs the
// checksum, so that mutations reach the checks behind it.
inline std::string take_datagram(std::string_view& bytes) {
  std::string datagram(bytes.substr(2, static_cast<unsigned char>(bytes[0])));
  if (datagram.size() >= 16 && bytes[1] % 2 == 0) write_checksum(std::as_writable_bytes(std::span(datagram)));
  bytes.remove_prefix(2 + datagram.size());
  return datagram;
}

// Any datagrams yield only valid updates, in sequence order within a session, and none waits for space without end.
inline ContractResult check_datagram_contract(std::string_view bytes) {
  constexpr std::int64_t kHoldNs = 3;
  ContractResult result;
  CheckingFeedSink sink(kContractMaxInstruments);
  LineArbiter arbiter(kHoldNs, sink.clocks.get_wall_time_ns, 2);
  FeedDecoder decoder({kContractStream});
  std::int64_t& now_ns = sink.now_ns;
  while (bytes.size() >= 2) {
    const std::string datagram_bytes = take_datagram(bytes);
    FeedBatch datagram;
    if (decoder.decode_datagram(std::as_bytes(std::span(datagram_bytes)), datagram) != FeedDropReason::kNone) continue;
    const std::int64_t deadline_ns = now_ns + kHoldNs + 2;
    for (bool is_pending = true; is_pending;) {
      if (++now_ns > deadline_ns) return {"a datagram waits beyond the hold timeout"};
      is_pending = arbiter.add_datagram(datagram, now_ns) == LineArbiter::Result::kRetry;
      while (const FeedBatch* message = arbiter.take_message(now_ns)) {
        static_cast<void>(sink.admission.admit_batch(*message, now_ns));
        if (!sink.get_violation().empty()) return {sink.get_violation()};
        result.is_accepted = true;
      }
    }
  }
  return result;
}

// `format` is csv, binary, dbn, recording or datagram.
inline ContractResult check_parser_contract(std::string_view format, std::string_view bytes) {
  return format == "datagram" ? check_datagram_contract(bytes) : check_file_contract(bytes);
}

}  // namespace furlong
