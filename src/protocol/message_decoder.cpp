#include "protocol/message_decoder.hpp"

#include "furlong/feed_message.hpp"

#include "protocol/peer_server.hpp"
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
      std::max({generation, status.feed_generation, status.highest_generation, status.coverage.stated_loss.sequence,
                status.coverage.stated_loss.count}) >= kMaxSequence ||
      std::ranges::any_of(continuations,
                          [](const Continuation& entry) { return entry.first_sequence >= kMaxSequence; })) {
    return false;
  }
  return status.highest_epoch.counter < kMaxSequence && is_valid_sequence(status.next_sequence) &&
         is_valid_time(status.origin_time_ns) && is_valid_time(status.probe_time_ns) &&
         is_valid_time(status.publisher_time_ns) && status.bound_age_ns >= 0 && status.bound_age_ns < kMaxTimeNs;
}

bool is_valid_request(const RequestMessage& request) noexcept {
  return request.range_count != 0 && request.range_count <= RequestMessage::kMaxRangeCount &&
         std::ranges::all_of(std::span(request.ranges).first(request.range_count),
                             [](const Range& range) { return !range.is_empty() && range.end <= kMaxSequence; });
}

// False for a type, a purpose or a reason that a later release has added.
bool is_supported(MessageType type, std::span<const std::byte> datagram) noexcept {
  if (type == MessageType::kProbe)
    return decode_fixed_part<ProbeMessage>(datagram).purpose <= ProbePurpose::kSubscription;
  if (type == MessageType::kStatus) return decode_fixed_part<StatusMessage>(datagram).reason <= StatusReason::kQueued;
  return type >= MessageType::kLive && type <= MessageType::kSnapshotRequest;
}

}  // namespace

Counter get_drop_counter(EnvelopeStatus status) noexcept {
  switch (status) {
    case EnvelopeStatus::kForeign:
      return Counter::kDatagramsForeign;
    case EnvelopeStatus::kOtherVersion:
      return Counter::kDatagramsOtherWireFormat;
    case EnvelopeStatus::kUnauthenticated:
      return Counter::kDatagramsUnauthenticated;
    case EnvelopeStatus::kUnsupported:
      return Counter::kDatagramsUnsupported;
    default:
      return Counter::kDatagramsMalformed;
  }
}

MessageDecoder::MessageDecoder(const ClusterConfig& config, std::uint32_t host_index, Counters& counters)
    : config_(config),
      counters_(counters),
      own_address_(config.hosts.at(host_index).address),
      envelope_reader_({config.get_wire_name(), config.keys}),
      replay_filter_(config.keys ? 4 * config.hosts.size() + 64 : 0) {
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
  replay_filter_.forget_hosts([this](std::uint32_t address) {
    return !std::ranges::binary_search(addresses_, address, {}, &HostAddress::address);
  });
}

std::optional<Message> MessageDecoder::decode(std::span<const std::byte> datagram, const Endpoint& source) noexcept {
  const auto drop = [&](Counter reason) {
    counters_[reason].add();
    return std::nullopt;
  };
  counters_[Counter::kDatagramsReceived].add();
  if (!verify_envelope(datagram, source)) return std::nullopt;
  const auto header = read_unaligned<WireHeader>(datagram);
  if (!is_supported(header.type, datagram)) [[unlikely]] {
    if (header.type != MessageType::kJoin && header.type != MessageType::kMemberList)
      return drop(Counter::kDatagramsUnsupported);
    return config_.has_leases ? std::nullopt : drop(Counter::kDatagramsUnconfigured);  // For the ControlObserver.
  }
  if (!parse_body(header, datagram)) return drop(Counter::kDatagramsMalformed);
  if (host_list_version_ != config_.host_list_version) [[unlikely]]
    index_hosts();
  const auto host = std::ranges::lower_bound(addresses_, source.address, {}, &HostAddress::address);
  // A host repeats what it sent before its lease was known here.
  if (host == addresses_.end() || host->address != source.address)
    return config_.may_join(source.address) ? std::nullopt : drop(Counter::kDatagramsUnconfigured);
  if (!is_permitted(header.type, config_.hosts[host->host_index], source)) return drop(Counter::kDatagramsUnconfigured);
  if (is_replayed(header, datagram, config_.hosts[host->host_index])) return drop(Counter::kDatagramsReplayed);
  if (header.flags != 0) [[unlikely]]
    counters_[Counter::kDatagramsWithUnknownFlags].add();
  return Message{header.type,      header.epoch,
                 host->host_index, source == config_.get_endpoint(source.address, Port::kRecovery),
                 datagram,         {updates_.get_data(), update_count_}};
}

bool MessageDecoder::verify_envelope(std::span<const std::byte> datagram, const Endpoint& source) noexcept {
  const EnvelopeStatus status = envelope_reader_.verify_datagram(datagram);
  if (status == EnvelopeStatus::kValid) [[likely]]
    return true;
  if (status == EnvelopeStatus::kOtherVersion) {
    counters_[Counter::kOtherWireFormat].set(get_format_version(datagram));
    counters_[Counter::kOtherWireFormatAddress].set(source.address);
  }
  counters_[get_drop_counter(status)].add();
  return false;
}

// Updates and chunks are exempt: their epoch and sequences determine them, and their origin times are their age.
bool MessageDecoder::is_replayed(const WireHeader& header, std::span<const std::byte> datagram,
                                 const HostConfig& source_host) noexcept {
  if (header.key_id == 0 || header.type <= MessageType::kSnapshotChunk) return false;
  const Route route = decode_fixed_part<ProbeMessage>(datagram).route;  // Every control message starts alike.
  return route.source_address != source_host.address ||
         (route.destination_address != 0 && route.destination_address != own_address_) ||
         !replay_filter_.accept_counter(header.run_id, header.counter, source_host.address);
}

bool MessageDecoder::is_permitted(MessageType type, const HostConfig& host, const Endpoint& source) const noexcept {
  const auto is_from = [&](Port port) { return source == config_.get_endpoint(source.address, port); };
  const bool is_live_source = host.is_publisher && (is_from(Port::kSender) || is_from(Port::kMirror));
  const bool is_server = has_server(config_, host) && is_from(Port::kRecovery);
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
    default:
      return false;
  }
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
    case MessageType::kProbe: {
      const auto probe = decode_fixed_part<ProbeMessage>(datagram);
      return datagram.size() >= kMinRequestSize && probe.feed_generation < kMaxSequence &&
             probe.batch_end_number < kMaxSequence / 2 && is_valid_time(probe.send_time_ns);
    }
    case MessageType::kStatus:
      return is_valid_status(decode_fixed_part<StatusMessage>(datagram));
    case MessageType::kRepairRequest:
    case MessageType::kSnapshotRequest:
      return has_epoch && datagram.size() >= kMinRequestSize &&
             is_valid_request(decode_fixed_part<RequestMessage>(datagram));
    default:
      return false;
  }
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

inline bool MessageDecoder::check_book_depth(std::uint32_t depth) const noexcept {
  return depth <= config_.book_depth || check_instrument_id(config_.max_instruments);
}

bool MessageDecoder::decode_data(std::span<const std::byte> datagram) noexcept {
  const auto header = decode_fixed_part<DataHeader>(datagram);
  if (!is_valid_sequence(header.first_sequence) || !is_valid_time(header.base.origin_time_ns)) return false;
  const FrameStatus status = frame_decoder_.decode_frame(get_payload(datagram), header.update_count, header.base,
                                                         config_.max_instruments, &updates_[0]);
  if (status == FrameStatus::kMalformed) return false;
  if (status == FrameStatus::kIdOverLimit) return check_instrument_id(config_.max_instruments);
  for (const std::size_t index : frame_decoder_.get_extended_indexes()) {
    const Update& update = updates_[index].update;
    if (update.kind != UpdateKind::kQuote && update.kind != UpdateKind::kTrade && update.kind != UpdateKind::kFeedGap &&
        (validate_update(update, config_.max_instruments) != PublishResult::kAccepted ||
         (update.kind == UpdateKind::kBookReset && !check_book_depth(update.book_reset.depth)) ||
         (is_user_kind(update.kind) && !check_user_kinds(1U << get_user_kind_index(update.kind))))) {
      return false;
    }
  }
  update_count_ = header.update_count;
  return true;
}

bool MessageDecoder::is_valid_chunk(std::span<const std::byte> datagram) const noexcept {
  const auto chunk = decode_fixed_part<ChunkHeader>(datagram);
  const StreamPosition& position = chunk.position;
  if (!is_valid_sequence(position.next_sequence) || !is_valid_time(position.origin_time_ns) ||
      position.feed_generation >= kMaxSequence || position.feed_gap.sequence >= position.next_sequence ||
      !check_instrument_id(std::max<std::uint64_t>(position.instrument_count, 1) - 1) ||
      position.former_symbol_count > get_max_former_symbols(config_.max_instruments) ||
      get_chunk_range(datagram).is_empty() ||
      get_chunk_range(datagram).end > get_index_range(position, chunk.first_instrument_id).end) {
    return false;
  }
  // Ids ascend, and without a base none is left out.
  const std::uint64_t end_id =
      chunk.first_instrument_id == 0 && position.instrument_count == 0 ? 0 : chunk.end_instrument_id;
  std::uint64_t next_id = chunk.first_instrument_id;
  bool is_valid = true;
  const bool is_whole =
      visit_entries(datagram, [&](std::uint32_t instrument_id, const InstrumentState& entry, auto /*value_bytes*/) {
        is_valid = is_valid && (chunk.base_sequence == 0 ? instrument_id == next_id : instrument_id >= next_id) &&
                   instrument_id < end_id && entry.sequence < position.next_sequence &&
                   entry.status <= TradingStatus::kClosed && check_user_kinds(entry.user_kinds) &&
                   check_book_depth(entry.book_depth) &&
                   (instrument_id < position.instrument_count || get_values_size(entry) == 0);
        next_id = instrument_id + std::uint64_t{1};
      });
  return is_whole && is_valid && (chunk.base_sequence != 0 || next_id == end_id);
}

}  // namespace furlong
