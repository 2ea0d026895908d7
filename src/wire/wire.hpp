#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <cstring>
#include <span>

#include "core/unaligned.hpp"
#include "furlong/detail/user_values.hpp"
#include "furlong/instrument_state.hpp"
#include "segment/stream_state.hpp"
#include "wire/message_layout.hpp"
#include "wire/packed_frame.hpp"
#include "wire/range_set.hpp"
#include "wire/sender_delay.hpp"
#include "wire/state_codec.hpp"

// The messages of a cluster, as little-endian structs without padding. A new field goes at the end of its message.
// docs/wire-format.md is the contract.
namespace furlong {

// Sequences, epoch counters and the magnitudes of times are below this, so that their sums do not overflow.
inline constexpr std::uint64_t kMaxSequence = std::uint64_t{1} << 62U;
inline constexpr std::int64_t kMaxTimeNs = std::int64_t{1} << 60U;

// For estimating a repair before it has arrived.
inline constexpr std::size_t kTypicalPackedUpdateSize = 12;

// In a control message, which with a key is accepted once, from this source and at this destination.
struct Route {
  std::uint32_t source_address = 0;
  std::uint32_t destination_address = 0;  // 0: any host.
};

// kLive and kRepair. The payload is a packed frame of update_count updates with consecutive sequences. Without any
// update it is a heartbeat.
struct DataHeader {
  WireHeader header{.body_size = 32};
  std::uint64_t first_sequence = 0;
  FrameTimes base;
  std::uint32_t publisher_address = 0;  // In kLive.
  std::uint16_t update_count = 0;
  std::uint16_t feed_flags = 0;  // In kLive: the sender's kFeedFaultFlags, and a SenderDelay.
};

// Of live data, on the publisher's clock. It can be a sixteenth of the delay too early.
[[nodiscard]] inline std::int64_t get_send_time_ns(const DataHeader& header) noexcept {
  return header.base.origin_time_ns + SenderDelay::from_flags(header.feed_flags).get_min_ns();
}

// kSnapshotChunk. It settles the indexes [first_instrument_id, end_instrument_id) at `position`. Of those, the entries
// whose sequence is at least base_sequence follow, encoded by a StateCodec. A host has the others already if its own
// table is a state of the same epoch and has reached base_sequence. Each entry is followed by a UserValue for each bit
// of its user_kinds, and by the book row of its book_depth. Zeros fill any unused end of a chunk.
struct ChunkHeader {
  WireHeader header;
  StreamPosition position;
  std::uint32_t first_instrument_id = 0;
  std::uint32_t end_instrument_id = 0;
  std::uint64_t base_sequence = 0;
  std::uint64_t checksum = 0;  // With a base_sequence: of the entries that it settles, the omitted ones included.

  void restore_omitted_fields() noexcept { position.epoch = header.epoch; }
  static auto tie_fields(auto& chunk) noexcept {
    static_assert(sizeof(StreamPosition) == 136, "append each new field to this list");
    auto& state = chunk.position;
    return std::tie(chunk.header, chunk.first_instrument_id, chunk.end_instrument_id, chunk.base_sequence,
                    chunk.checksum, state.next_sequence, state.origin_time_ns, state.feed_generation,
                    state.feed_session_id, state.feed_sequence_offset, state.feed_gap.sequence, state.instrument_count,
                    state.former_symbol_count, state.coverage.lacks_snapshot, state.coverage.complete_from,
                    state.partial_feed_sequence, state.partial_update_count, state.open_event_sequence,
                    state.coverage.stated_loss.sequence, state.coverage.stated_loss.count);
  }
};

// first_row is that of the first entry in user_values.
[[nodiscard]] std::uint64_t compute_entries_checksum(std::span<const InstrumentState> entries,
                                                     const detail::UserValueTable& user_values,
                                                     std::size_t first_row = 0) noexcept;

// Consecutive entries of a snapshot.
struct EntrySpan {
  std::uint64_t first_index = 0;
  std::span<const InstrumentState> entries;
  const detail::UserValueTable* user_values = nullptr;  // By index in `entries`. Optional.
};

// The table that a host already has: the state of `epoch` before next_sequence.
struct TableVersion {
  Epoch epoch;
  std::uint64_t next_sequence = 0;  // 0 if it has none.

  [[nodiscard]] bool precedes(const StreamPosition& position) const noexcept {
    return epoch == position.epoch && next_sequence <= position.next_sequence;
  }
};

// An entry's index does not change while the table grows: it is an instrument's id, or this plus the number of a former
// symbol.
inline constexpr std::uint64_t kFirstFormerIndex = std::uint64_t{1} << 31U;

// The instruments or the former symbols, whichever `index` is of. An empty table has one id, so that it has a chunk.
[[nodiscard]] inline Range get_index_range(const StreamPosition& position, std::uint64_t index) noexcept {
  return index < kFirstFormerIndex ? Range{0, std::max<std::uint64_t>(position.instrument_count, 1)}
                                   : Range{kFirstFormerIndex, kFirstFormerIndex + position.former_symbol_count};
}

// kWitness: a standby asks a receiver how far the stream has advanced there.
enum class ProbePurpose : std::uint8_t {
  kClock,
  kWitness,
  kLossReport,        // To a sender: this host lost loss_percent of the live updates in the last kLossReportIntervalNs.
  kCongestionReport,  // To a sender: live data that repeats updates keeps waiting in a queue.
  kReceipt,       // To a sender: its fragment of send_time_ns has arrived through the host whose address is the nonce.
  kSubscription,  // To a gateway: another one asks for live data for the nonce in nanoseconds, which 0 cancels.
};

inline constexpr std::int64_t kLossReportIntervalNs = 10'000'000;

// A probe or a request has at least this many bytes and a status has no more, so a forged source amplifies nothing.
inline constexpr std::size_t kMinRequestSize = 416;

// Its epoch is the one that the host follows. Its payload is zeros, up to kMinRequestSize.
struct ProbeMessage {
  WireHeader header{.type = MessageType::kProbe};
  Route route;
  std::uint64_t nonce = 0;
  std::int64_t send_time_ns = 0;
  std::uint64_t feed_generation = 0;  // Of its segment, while the host cannot enter the epoch.
  ProbePurpose purpose = ProbePurpose::kClock;
  std::uint8_t loss_percent = 0;
  std::array<std::uint8_t, 6> padding{};
  std::uint64_t batch_end_number = 0;  // To a gateway, in a receipt or a subscription: lower batches would be ignored.
};

enum class StatusReason : std::uint8_t {
  kAnnouncement,
  kProbeReply,
  kUnverified,         // The request lacked the cookie that this message carries.
  kPending,            // The server lacks the data.
  kRepairUnavailable,  // The requested update at unavailable_sequence is gone.
  kQueued,             // The requested snapshot chunks wait for the server's byte budget.
};

// What the sender's segment holds. Its epoch is zero if the segment has no table.
struct StatusMessage {
  WireHeader header{.type = MessageType::kStatus};
  Route route;
  Epoch highest_epoch;                   // Heard of from any host.
  std::uint64_t highest_generation = 0;  // Likewise.
  std::uint64_t feed_generation = 0;
  std::uint64_t next_sequence = 1;
  std::int64_t origin_time_ns = kNoTimeNs;
  FeedPosition feed_position;
  FeedCoverage coverage;
  EpochStart epoch_start;
  FeedMark feed_mark;
  std::uint64_t flags = 0;  // StreamState::flags.
  std::uint64_t cookie = 0;
  std::uint64_t unavailable_sequence = 0;
  // For kProbeReply: the probe's values, an upper bound of the publisher's clock when the probe was sent, and how long
  // ago the publisher's host last contributed to that bound.
  std::uint64_t nonce = 0;
  std::int64_t probe_time_ns = 0;
  std::int64_t publisher_time_ns = kNoTimeNs;
  std::int64_t bound_age_ns = 0;
  StatusReason reason = StatusReason::kAnnouncement;
  std::uint8_t is_fresh = 0;  // In a witness's answer: 1 if its newest origin time is within max_age.
  std::array<std::uint8_t, 6> padding{};

  static auto tie_fields(auto& status) noexcept {
    static_assert(sizeof(StatusMessage) == 384, "append each new field to this list");
    auto& [first, second, third, fourth] = status.epoch_start.continuations;
    return std::tie(
        status.header, status.route, status.reason, status.is_fresh, status.padding, status.flags, status.cookie,
        status.unavailable_sequence, status.nonce, status.probe_time_ns, status.publisher_time_ns, status.bound_age_ns,
        status.highest_epoch, status.highest_generation, status.feed_generation, status.next_sequence,
        status.origin_time_ns, status.feed_position.session_id, status.feed_position.next_sequence,
        status.feed_position.partial_update_count, status.coverage.lacks_snapshot, status.coverage.complete_from,
        status.feed_mark.feed_time_ns, status.feed_mark.next_sequence, status.feed_mark.is_trailing,
        status.feed_mark.is_late, status.feed_mark.repeated_delay_ms, first.previous_epoch, first.first_sequence,
        second.previous_epoch, second.first_sequence, third.previous_epoch, third.first_sequence, fourth.previous_epoch,
        fourth.first_sequence, status.epoch_start.times.first_origin_time_ns, status.epoch_start.times.clock_shift_ns,
        status.epoch_start.feed_generation, status.coverage.stated_loss.sequence, status.coverage.stated_loss.count);
  }
};

[[nodiscard]] inline StateVersion get_version(const StatusMessage& status) noexcept {
  return {status.feed_generation, status.feed_position, status.coverage.stated_loss};
}

// The fields of the StatusMessage with which a server refuses a request.
struct Refusal {
  StatusReason reason = StatusReason::kPending;
  std::uint64_t unavailable_sequence = 0;

  void write_to(StatusMessage& status) const noexcept {
    status.reason = reason;
    status.unavailable_sequence = unavailable_sequence;
  }
};

// kRepairRequest names sequences, and kSnapshotRequest the indexes of entries.
struct RequestMessage {
  static constexpr std::uint32_t kMaxRangeCount = 25;  // It fits the smallest MTU.

  WireHeader header;
  Route route;
  std::uint64_t cookie = 0;
  std::uint64_t minimum_sequence = 0;  // The lowest next_sequence of a snapshot that the host can use.
  TableVersion base;                   // For a snapshot.
  // With multicast and an attempt above 0, a multicast this recent answers the request. With unicast, the host asks
  // another server after this time.
  std::int64_t linger_ns = 0;
  // 0 unless an earlier request for these ranges failed. With unicast, the server otherwise waits for updates it lacks.
  std::uint32_t attempt = 0;
  std::uint32_t range_count = 0;
  std::array<Range, kMaxRangeCount> ranges{};
};

static_assert(kFixedSize<DataHeader> == 96 && kFixedSize<ChunkHeader> == 208 && kFixedSize<ProbeMessage> == 112);
static_assert(kFixedSize<StatusMessage> == 384 && kFixedSize<RequestMessage> == 528);
static_assert(kFixedSize<StatusMessage> <= kMinRequestSize);

// A pseudorandom value for each (seed, index).
[[nodiscard]] std::uint64_t derive_secret(std::uint64_t seed, std::uint64_t index) noexcept;

// A datagram that passed MessageDecoder.
struct Message {
  MessageType type{};
  Epoch epoch;
  std::uint32_t host_index = 0;
  bool is_from_server = false;  // As opposed to a publisher's sender or a receiver.
  std::span<const std::byte> bytes;
  std::span<const TimedUpdate> updates;  // Of kLive and kRepair. Valid until the decoder's next call.

  template <typename Body>
  [[nodiscard]] Body read() const noexcept {
    return decode_fixed_part<Body>(bytes);
  }
};

[[nodiscard]] inline Range get_data_range(std::span<const std::byte> bytes) noexcept {
  const auto header = read_fixed_part<DataHeader>(bytes);
  return {header.first_sequence, header.first_sequence + header.update_count};
}

// A kLive or kRepair message.
class DataMessage {
 public:
  explicit DataMessage(const Message& message) noexcept
      : header_(message.read<DataHeader>()), updates_(message.updates) {}

  [[nodiscard]] const DataHeader& get_header() const noexcept { return header_; }
  [[nodiscard]] Range get_range() const noexcept {
    return {header_.first_sequence, header_.first_sequence + updates_.size()};
  }
  // Those from first_sequence on, which is in get_range().
  [[nodiscard]] std::span<const TimedUpdate> get_updates(std::uint64_t first_sequence) const noexcept {
    return updates_.subspan(first_sequence - header_.first_sequence);
  }

 private:
  DataHeader header_;
  std::span<const TimedUpdate> updates_;
};

[[nodiscard]] inline Range get_chunk_range(std::span<const std::byte> bytes) noexcept {
  const ChunkHeader chunk = decode_fixed_part<ChunkHeader>(bytes);
  return {chunk.first_instrument_id, chunk.end_instrument_id};
}

// Of the user values and the book row that follow `entry` in a chunk.
[[nodiscard]] inline std::size_t get_values_size(const InstrumentState& entry) noexcept {
  return std::popcount(entry.user_kinds) * sizeof(UserValue) + detail::get_book_row_size(entry.book_depth);
}

// Calls on_entry(instrument_id, entry, value_bytes) for each entry of a chunk. False if one is truncated.
template <typename OnEntry>
bool visit_entries(std::span<const std::byte> bytes, OnEntry&& on_entry) noexcept {
  const auto is_padding = [](std::byte byte) { return byte == std::byte{}; };
  StateCodec codec;
  InstrumentState entry;
  const std::uint32_t first_instrument_id = decode_fixed_part<ChunkHeader>(bytes).first_instrument_id;
  std::uint32_t relative_id = 0;
  for (bytes = get_payload(bytes); !std::ranges::all_of(bytes, is_padding);) {
    const std::size_t entry_size = codec.decode_state(bytes, relative_id, entry);
    const std::size_t values_size = get_values_size(entry);
    if (entry_size == 0 || bytes.size() < entry_size + values_size) return false;
    on_entry(first_instrument_id + relative_id, entry, bytes.subspan(entry_size, values_size));
    bytes = bytes.subspan(entry_size + values_size);
  }
  return true;
}

}  // namespace furlong
