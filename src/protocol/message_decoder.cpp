#include "protocol/message_decoder.hpp"

#include "core/stream_name.hpp"
#include "furlong/feed_message.hpp"

#include "segment/former_symbol.hpp"

namespace furlong {
namespace {

bool is_valid_time(std::int64_t time_ns) noexcept {
  return time_ns == kNoTimeNs || (time_ns > -kMaxTimeNs && time_ns < kMaxTimeNs);
}

bool is_valid_feed_time(std::int64_t time_ns) noexcept {
  return time_ns == kNoTimeNs || (time_ns >= 0 && time_ns < kMaxFeedTimeNs);
}

bool is_valid_sequence(std::uint64_t sequence) noexcept { return sequence != 0 && sequence < kMaxSequence; }

bool is_valid_status(const StatusMessage& status) noexcept {
  const auto& [continuations, times, generation] = status.epoch_start;
  if (!is_valid_time(times.first_origin_time_ns) || !is_valid_time(times.clock_shift_ns) ||
      !is_valid_feed_time(status.feed_mark.feed_time_ns) ||
      std::max({generation, status.feed_generation, status.highest_generation}) >= kMaxSequence ||
      std::ranges::any_of(continuations,
                          [](const Continuation& entry) { return entry.first_sequence >= kMaxSequence; })) {
    return false;
  }
  return status.highest_epoch.counter < kMaxSequence && is_valid_sequence(status.next_sequence) &&
         is_valid_time(status.origin_time_ns) && is_valid_time(status.probe_time_ns) &&
         is_valid_time(status.publisher_time_ns) && status.bound_age_ns >= 0 && status.bound_age_ns < kMaxTimeNs &&
         status.reason <= StatusReason::kQueued;
}

bool is_valid_request(const RequestMessage& request) noexcept {
  return request.range_count != 0 && request.range_count <= RequestMessage::kMaxRangeCount &&
         std::ranges::all_of(std::span(request.ranges).first(request.range_count),
                             [](const Range& range) { return !range.is_empty() && range.end <= kMaxSequence; });
}

}  // namespace

MessageDecoder::MessageDecoder(const ClusterConfig& config, Counters& counters)
    : config_(config), counters_(counters), stream_id_(get_stream_id(config.stream)) {
  index_hosts();
}

void MessageDecoder::index_hosts() {
  host_list_version_ = config_.host_list_version;
  addresses_.clear();
  for (std::uint32_t index = 0; index < config_.hosts.size(); ++index) {
    if (!config_.hosts[index].is_removed) addresses_.push_back({config_.hosts[index].address, index});
  }
  for (std::uint32_t index = 0; index < config_.hosts.size(); ++index) {
    const HostConfig& host = config_.hosts[index];
    if (host.is_publisher && host.mirror_address != 0) addresses_.push_back({host.mirror_address, index});
  }
  std::ranges::sort(addresses_, {}, &HostAddress::address);
}

std::optional<Message> MessageDecoder::decode(std::span<const std::byte> datagram, const Endpoint& source) noexcept {
  const auto drop = [&](Counter reason) {
    counters_[reason].add();
    return std::nullopt;
  };
  counters_[Counter::kDatagramsReceived].add();
  if (datagram.size() < sizeof(WireHeader)) return drop(Counter::kDatagramsMalformed);
  const auto header = read_unaligned<WireHeader>(datagram);
  if (header.magic != kWireMagic || header.stream_id != stream_id_) {
    return drop(Counter::kDatagramsForeign);
  }
  // Every format has the same header and checksum.
  if (header.format_version != kWireFormatVersion && header.checksum == compute_checksum(datagram)) [[unlikely]] {
    counters_[Counter::kOtherWireFormat].set(header.format_version);
    counters_[Counter::kOtherWireFormatAddress].set(source.address);
    return drop(Counter::kDatagramsOtherWireFormat);
  }
  if (host_list_version_ != config_.host_list_version) [[unlikely]]
    index_hosts();
  if (header.checksum != compute_checksum(datagram) || !parse_body(header, datagram)) {
    return drop(Counter::kDatagramsMalformed);
  }
  const auto host = std::ranges::lower_bound(addresses_, source.address, {}, &HostAddress::address);
  if (host == addresses_.end() || host->address != source.address ||
      !is_permitted(header.type, config_.hosts[host->host_index], source)) {
    return drop(Counter::kDatagramsUnconfigured);
  }
  return Message{header.type,      header.epoch,
                 host->host_index, source == config_.get_endpoint(source.address, Port::kRecovery),
                 datagram,         {updates_.get_data(), update_count_}};
}

bool MessageDecoder::is_permitted(MessageType type, const HostConfig& host, const Endpoint& source) const noexcept {
  const auto is_from = [&](Port port) { return source == config_.get_endpoint(source.address, port); };
  const bool is_live_source = (host.is_publisher && (is_from(Port::kSender) || is_from(Port::kMirror))) ||
                              (host.is_relay && is_from(Port::kWriter));
  const bool is_server = host.is_recovery && is_from(Port::kRecovery);
  switch (type) {
    case MessageType::kLive:
      return is_live_source;
    case MessageType::kRepair:
    case MessageType::kSnapshotChunk:
      return is_server;
    case MessageType::kStatus:
      return is_live_source || is_server || is_from(Port::kWriter);
    case MessageType::kProbe:
    case MessageType::kRepairRequest:
    case MessageType::kSnapshotRequest:
      return is_from(Port::kWriter);
  }
  return false;
}

bool MessageDecoder::parse_body(const WireHeader& header, std::span<const std::byte> datagram) noexcept {
  update_count_ = 0;
  if (header.epoch.counter >= kMaxSequence) return false;
  const bool has_epoch = header.epoch.counter != 0;
  if (!has_epoch && header.epoch.incarnation != 0) return false;
  switch (header.type) {
    case MessageType::kLive:
    case MessageType::kRepair:
      return has_epoch && decode_data(datagram);
    case MessageType::kSnapshotChunk:
      return has_epoch && is_valid_chunk(datagram);
    case MessageType::kProbe:
      return datagram.size() == sizeof(ProbeMessage) &&
             read_unaligned<ProbeMessage>(datagram).feed_generation < kMaxSequence &&
             read_unaligned<ProbeMessage>(datagram).purpose <= ProbePurpose::kCongestionReport &&
             is_valid_time(read_unaligned<ProbeMessage>(datagram).send_time_ns);
    case MessageType::kStatus:
      return datagram.size() == sizeof(StatusMessage) && is_valid_status(read_unaligned<StatusMessage>(datagram));
    case MessageType::kRepairRequest:
    case MessageType::kSnapshotRequest:
      return has_epoch && datagram.size() == sizeof(RequestMessage) &&
             is_valid_request(read_unaligned<RequestMessage>(datagram));
  }
  return false;
}

// With a correct checksum, an id over the limit means that the sender has another configuration.
inline bool MessageDecoder::check_instrument_id(std::uint64_t instrument_id) const noexcept {
  if (instrument_id < config_.max_instruments) [[likely]]
    return true;
  counters_[Counter::kInstrumentIdsOverLimit].add();
  return false;
}

inline bool MessageDecoder::check_user_kinds(std::uint32_t user_kinds) const noexcept {
  return user_kinds >> config_.user_kind_count == 0 || check_instrument_id(config_.max_instruments);
}

bool MessageDecoder::decode_data(std::span<const std::byte> datagram) noexcept {
  if (datagram.size() < sizeof(DataHeader) || (datagram.size() - sizeof(DataHeader)) % kWireRecordSize != 0) {
    return false;
  }
  const auto header = read_unaligned<DataHeader>(datagram);
  const std::span<const std::byte> body = datagram.subspan(sizeof(DataHeader));
  if (!is_valid_sequence(header.first_sequence) || !is_valid_time(header.base.origin_time_ns) ||
      header.update_count > std::min(body.size() / kWireRecordSize, kMaxUpdateCount)) {
    return false;
  }
  const std::span<const std::byte> extensions = body.subspan(header.update_count * kWireRecordSize);
  for (std::size_t first = 0; first < header.update_count; first += kMaxCodecCount) {
    const std::size_t count = std::min(header.update_count - first, kMaxCodecCount);
    const auto summary = decode_compact(body.subspan(first * kWireRecordSize, count * kWireRecordSize), header.base,
                                        config_.max_instruments, &updates_[first]);
    if (summary.has_id_over_limit) return check_instrument_id(config_.max_instruments);
    for (std::uint64_t bits = summary.extended_bits; bits != 0; bits &= bits - 1) {
      const std::size_t index = first + std::countr_zero(bits);
      Update& update = updates_[index].update;
      if (!decode_extended(&body[index * kWireRecordSize], extensions, header.base, update) ||
          !check_instrument_id(update.instrument_id) ||
          (update.kind != UpdateKind::kQuote && update.kind != UpdateKind::kTrade &&
           update.kind != UpdateKind::kFeedGap &&
           (validate_update(update, config_.max_instruments) != PublishResult::kAccepted ||
            (is_user_kind(update.kind) && !check_user_kinds(1U << get_user_kind_index(update.kind)))))) {
        return false;
      }
    }
  }
  update_count_ = header.update_count;
  return true;
}

bool MessageDecoder::is_valid_chunk(std::span<const std::byte> datagram) const noexcept {
  if (datagram.size() < sizeof(ChunkHeader)) return false;
  const auto chunk = read_unaligned<ChunkHeader>(datagram);
  const StreamPosition& position = chunk.position;
  if (position.epoch != chunk.header.epoch || !is_valid_sequence(position.next_sequence) ||
      !is_valid_time(position.origin_time_ns) || position.feed_generation >= kMaxSequence ||
      position.feed_gap.sequence >= position.next_sequence ||
      !check_instrument_id(std::max<std::uint64_t>(position.instrument_count, 1) - 1) ||
      position.former_symbol_count > get_max_former_symbols(config_.max_instruments) ||
      get_chunk_range(datagram).is_empty() || get_chunk_range(datagram).end > get_entry_range(position).end) {
    return false;
  }
  // Ids ascend, and without a base none is left out.
  const std::uint64_t end_id = std::min<std::uint64_t>(chunk.end_instrument_id, position.get_entry_count());
  std::uint64_t next_id = chunk.first_instrument_id;
  bool is_valid = true;
  const bool is_whole =
      visit_entries(datagram, [&](std::uint32_t instrument_id, const InstrumentState& entry, auto /*value_bytes*/) {
        is_valid = is_valid && (chunk.base_sequence == 0 ? instrument_id == next_id : instrument_id >= next_id) &&
                   instrument_id < end_id && entry.sequence < position.next_sequence &&
                   entry.status <= TradingStatus::kClosed && check_user_kinds(entry.user_kinds) &&
                   (instrument_id < position.instrument_count || entry.user_kinds == 0);
        next_id = instrument_id + std::uint64_t{1};
      });
  return is_whole && is_valid && (chunk.base_sequence != 0 || next_id == end_id);
}

}  // namespace furlong
