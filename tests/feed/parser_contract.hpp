#pragma once

#include <algorithm>
#include <cstring>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include "feed/feed_factory.hpp"
#include "feed/files/trace_filters.hpp"
#include "feed/live/line_arbiter.hpp"
#include "feed/live/live_format.hpp"
#include "feed/live/repair_client.hpp"
#include "feed/live/repair_server.hpp"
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

struct DatagramRecorder final : DatagramSink {
  std::size_t send(const Endpoint& /*destination*/, const DatagramBatch& batch) noexcept override {
    visit_datagrams(batch,
                    [&](std::span<const std::byte> bytes) { datagrams.emplace_back(bytes.begin(), bytes.end()); });
    return batch.bytes.size();
  }
  std::vector<std::vector<std::byte>> datagrams;
};

// A sender answers any request without its cookie with fewer bytes, and with it by intact datagrams, each retained one
// at most once. The result is accepted if it sent one of those.
inline ContractResult check_repair_server_contract(std::string datagram) {
  constexpr std::size_t kRetainedCount = 8;
  FeedRepairServer server({kContractStream}, 4096);
  FeedEncoder encoder({kContractStream}, UINT8_MAX, true);
  const std::array<Update, 3> updates{};
  for (std::size_t index = 0; index != kRetainedCount; ++index) {
    FeedBatch message{kContractTimeNs, 1 + 3 * index, kContractTimeNs, 0, std::span(updates).first(3 - index % 3)};
    server.retain_batch(encoder.encode_batch(message), 0);
  }
  const std::span<std::byte> request = std::as_writable_bytes(std::span(datagram));
  DatagramRecorder sink;
  server.add_request(request, {}, sink);
  if (sink.datagrams.empty()) return {};
  if (server.has_requests() || sink.datagrams[0].size() > request.size()) return {"a request is amplified"};
  write_unaligned(request, offsetof(FeedRepairMessage, cookie),
                  read_unaligned<FeedRepairMessage>(sink.datagrams[0]).cookie);
  write_checksum(request);
  sink.datagrams.clear();
  server.add_request(request, {}, sink);
  constexpr std::size_t kMaxCount = kRetainedCount + FeedRepairServer::kStatusCount;
  for (std::int64_t step = 1; step <= std::int64_t{kMaxCount}; ++step) server.send_repairs(step * 32 * kMillisecondNs);
  if (server.has_requests() || sink.datagrams.size() > kMaxCount) return {"an answer does not end"};
  for (int count = 0; count < FeedRepairServer::kStatusCount; ++count) {
    if (sink.datagrams.empty() || !FeedRepairCodec({kContractStream}).decode_status(sink.datagrams.back()))
      return {"an answer lacks a status"};
    sink.datagrams.pop_back();
  }
  FeedDecoder decoder({kContractStream});
  for (FeedBatch repair; const std::vector<std::byte>& bytes : sink.datagrams) {
    if (decoder.decode_datagram(bytes, repair) != FeedDropReason::kNone) return {"a repair is malformed"};
  }
  return {.is_accepted = !sink.datagrams.empty()};
}

// Any datagrams, repairs and statuses yield only valid updates and requests, and no hole waits without end. Bit 1 of a
// control byte selects the line, and bit 2 the repair socket.
inline ContractResult check_repair_contract(std::string_view bytes) {
  ContractResult result;
  CheckingFeedSink sink(kContractMaxInstruments);
  LineArbiter arbiter(3, sink.clocks.get_wall_time_ns, 4, INT64_MIN + 1);
  FeedRepairClient client({kContractStream}, UINT8_MAX, arbiter);
  FeedDecoder decoder({kContractStream});
  FeedRepairCodec codec({kContractStream});
  std::int64_t& now_ns = sink.now_ns;
  const auto poll_publisher = [&] {
    while (const FeedBatch* message = arbiter.take_message(now_ns))
      static_cast<void>(sink.admission.admit_batch(*message, now_ns));
    const auto request = client.make_request(now_ns);
    if (FeedRepairRanges ranges; request && !codec.decode_request(request->bytes, ranges))
      result.violation = "a request is malformed";
    if (!sink.get_violation().empty()) result.violation = sink.get_violation();
  };
  while (bytes.size() >= 2 && result.violation.empty()) {
    const std::size_t line_index = (bytes[1] & 2) != 0 ? 1 : 0;
    const bool is_answer = (bytes[1] & 4) != 0;
    const std::string text = take_datagram(bytes);
    const std::span<const std::byte> datagram_bytes = std::as_bytes(std::span(text));
    if (get_message_type(datagram_bytes) == MessageType::kFeedRepairRequest) {
      const ContractResult server_result = check_repair_server_contract(text);
      result = {server_result.violation, result.is_accepted || server_result.is_accepted};
    }
    if (is_answer) client.add_status(line_index, datagram_bytes, now_ns);
    if (FeedBatch datagram; decoder.decode_datagram(datagram_bytes, datagram) == FeedDropReason::kNone) {
      if (is_answer) {
        client.record_repair(datagram, now_ns);
      } else if (has_repair_offer(datagram_bytes)) {
        client.record_offer(line_index, {1, 1}, datagram.session_start_ns, now_ns);
      }
      static_cast<void>(arbiter.add_datagram(datagram, now_ns, is_answer));
    }
    poll_publisher();
    ++now_ns;
  }
  for (const std::int64_t end_ns = now_ns + 2 * FeedRepairClient::kAnswerTimeoutNs; arbiter.has_missing_sequence();
       now_ns += kMillisecondNs) {
    if (now_ns > end_ns) return {"a hole waits beyond the answer timeout"};
    poll_publisher();
  }
  return result;
}

// `format` is csv, binary, dbn, recording, datagram or repair.
inline ContractResult check_parser_contract(std::string_view format, std::string_view bytes) {
  if (format == "repair") return check_repair_contract(bytes);
  return format == "datagram" ? check_datagram_contract(bytes) : check_file_contract(bytes);
}

}  // namespace furlong
