// Datagrams into the real Receiver, RecoveryServer, Sender and PublisherCore, mixed with feed messages and time.

#include "fuzz/protocol_host.hpp"
#include "fuzz/querying_reader.hpp"
#include "protocol/delivery/sender.hpp"
#include "protocol/publisher/publisher_core.hpp"
#include "protocol/recovery/recovery_server.hpp"

namespace furlong::test_support {
namespace {

using Bytes = std::vector<std::byte>;

template <typename Value>
void append_value(Bytes& bytes, const Value& value) {
  const std::span source = std::as_bytes(std::span(&value, 1));
  std::ranges::copy(source, std::back_inserter(bytes));
}

// Builds a datagram that `host` would accept in its present state.
class DatagramBuilder {
 public:
  DatagramBuilder(FuzzInput& input, const ProtocolHost& host, const Epoch& epoch, std::uint32_t source_index)
      : input_(input), host_(host), source_index_(source_index) {
    header_.type = static_cast<MessageType>(1 + input.read_below(7));
    header_.epoch = epoch;
    if (epoch.counter == 0 || input.read_one_in(32)) header_.epoch = {epoch.counter + 1, input.read_below(2)};
    if (input.read_one_in(32)) --header_.epoch.counter;
  }

  Bytes build() {
    switch (header_.type) {
      case MessageType::kLive:
      case MessageType::kRepair:
        append_data();
        break;
      case MessageType::kSnapshotChunk:
        append_chunk();
        break;
      case MessageType::kProbe:
        append_fixed_part(
            ProbeMessage{header_, {}, 1, test_time_ns, {}, static_cast<ProbePurpose>(input_.read_below(5))});
        bytes_.resize(kMinRequestSize);
        break;
      case MessageType::kStatus:
        append_status();
        break;
      default:
        append_request();
    }
    host_.context.envelope_writer->seal_datagram(bytes_, fixed_size_);
    return bytes_;
  }

  [[nodiscard]] Port get_source_port() const {
    if (header_.type == MessageType::kLive) return Port::kSender;
    return header_.type == MessageType::kProbe || header_.type > MessageType::kStatus ? Port::kWriter : Port::kRecovery;
  }

 private:
  void append_fixed_part(const auto& message) {
    const auto bytes = encode_fixed_part(message);
    bytes_.assign(bytes.begin(), bytes.end());
    fixed_size_ = bytes.size();
  }

  std::uint64_t read_sequence() {
    const std::uint64_t sequence = host_.writer.get_state().next_sequence +
                                   (input_.read_one_in(2) ? 0 : input_.read_below(80) - std::uint64_t{40});
    return sequence < kMaxSequence && sequence != 0 ? sequence : 1;
  }
  std::int64_t read_time_ns() { return test_time_ns - input_.read_below(256) * kMicrosecondNs; }
  std::uint64_t read_cookie() { return input_.read_one_in(8) ? 0 : host_.context.get_cookie(source_index_); }

  void append_data() {
    BatchEncoder encoder(host_.context.config);
    encoder.begin_data(header_.type, header_.epoch, 0x7F00'0001 + source_index_);
    const std::uint64_t first_sequence = read_sequence();
    const std::int64_t origin_time_ns = read_time_ns();
    const std::uint32_t update_count = input_.read_below(9);  // That many extended rows fit the smallest MTU.
    if (update_count == 0) encoder.add_heartbeat(first_sequence, origin_time_ns);
    for (std::uint32_t index = 0; index < update_count; ++index) {
      const Update update =
          input_.read_one_in(32) ? make_gap_update(1, read_sequence()) : input_.read_update(kFuzzMaxInstruments);
      encoder.add_update({update, first_sequence + index, origin_time_ns + std::int64_t{index} * 1000});
    }
    const std::span<const std::byte> bytes = encoder.finish_data().bytes;
    bytes_.assign(bytes.begin(), bytes.end());
  }

  void append_chunk() {
    StreamPosition position{header_.epoch, read_sequence(), read_time_ns(), 1};
    position.instrument_count = input_.read_below(kFuzzMaxInstruments / 2);
    const std::uint64_t count = get_index_range(position, 0).end;
    const auto begin = static_cast<std::uint32_t>(input_.read_one_in(2) ? input_.read_below(count) : 0);
    const auto end = static_cast<std::uint32_t>(std::min<std::uint64_t>(count, begin + 4));
    append_fixed_part(ChunkHeader{header_, position, begin, end, input_.read_one_in(4) ? read_sequence() : 0});
    StateCodec codec;
    for (std::uint32_t index = begin; index < std::min<std::uint64_t>(end, position.instrument_count); ++index) {
      std::array<std::byte, kMaxEncodedStateSize> entry{};
      const Symbol symbol{{static_cast<char>('A' + input_.read_below(8))}};
      const std::size_t size =
          codec.encode_state(index - begin, {.valid_fields = 31, .is_defined = 1, .symbol = symbol}, entry);
      bytes_.insert(bytes_.end(), entry.data(), entry.data() + size);
    }
  }

  void append_status() {
    StatusMessage status{header_,
                         {},
                         header_.epoch,
                         {},
                         {},
                         read_sequence(),
                         read_time_ns(),
                         {1, read_sequence()},
                         input_.read_below(8),
                         input_.read_below(2),
                         read_sequence()};
    status.highest_epoch.counter += input_.read_one_in(16) ? 1 : 0;
    status.nonce = host_.last_probe.nonce;
    status.probe_time_ns = host_.last_probe.send_time_ns;
    status.publisher_time_ns = test_time_ns;
    status.reason = static_cast<StatusReason>(input_.read_below(8));
    append_fixed_part(status);
  }

  void append_request() {
    RequestMessage request{.header = header_,
                           .cookie = read_cookie(),
                           .minimum_sequence = read_sequence(),
                           .attempt = input_.read_below(2),
                           .range_count = 1 + input_.read_below(3)};
    for (Range& range : std::span(request.ranges).first(request.range_count)) {
      range.begin = header_.type == MessageType::kRepairRequest ? read_sequence() : input_.read_below(4);
      range.end = range.begin + 1 + input_.read_below(64);
    }
    append_fixed_part(request);
  }

  FuzzInput& input_;
  const ProtocolHost& host_;
  std::uint32_t source_index_;
  WireHeader header_;
  Bytes bytes_;
  std::size_t fixed_size_ = sizeof(DataHeader);
};

// One host with all of its processes. Its writer is a PublisherCore on host 1, and a Receiver on hosts 2 and 3.
class HostUnderTest {
 public:
  explicit HostUnderTest(FuzzInput& input)
      : input_(input),
        config_(make_fuzz_cluster(input.read_one_in(2) ? TransportKind::kUnicast : TransportKind::kMulticast)),
        host_(config_, 1 + input.read_below(3)),
        provider_(host_.segment.get_bytes()),
        reader_(host_.segment.get_bytes(), {}) {
    if (host_.context.get_host().is_publisher) {
      publisher_.emplace(host_.context, host_.writer,
                         PublisherCore::Options{[] { return test_time_ns; }, [] { return 0; }}, test_time_ns);
      sender_.emplace(host_.context, host_.writer);
    } else {
      receiver_.emplace(host_.context, host_.writer);
    }
    if (host_.context.get_host().is_recovery) server_.emplace(host_.context, provider_);
  }

  // Returns whether the host's reader is live afterwards.
  bool run_step() {
    const std::uint32_t action = input_.read_below(16);
    if (action < 9) {
      deliver_datagram(false);
    } else if (action < 11) {
      deliver_datagram(true);
    } else if (action < 14) {
      test_time_ns += std::int64_t{1} << (10 + input_.read_below(18));
      host_.is_send_blocked = input_.read_one_in(16);
      poll_processes();
    } else if (publisher_) {
      publish_feed();
    }
    host_.require_monotonic_position();
    return reader_.poll();
  }

 private:
  [[nodiscard]] Epoch get_followed_epoch() const {
    return std::max(host_.writer.get_state().epoch, (receiver_ ? *receiver_ : publisher_->get_receiver()).get_epoch());
  }

  void poll_processes() {
    if (publisher_) publisher_->poll(test_time_ns);
    if (sender_) sender_->poll(test_time_ns);
    if (receiver_) receiver_->poll(test_time_ns);
    if (server_) server_->poll(test_time_ns);
  }

  // Enough calls, 10 ms apart, make a standby take over.
  void publish_feed() {
    for (std::uint32_t call_count = input_.read_one_in(4) ? 30 : 1; call_count != 0; --call_count) {
      std::vector<Update> updates(call_count == 1 ? input_.read_below(8) : 0);
      for (Update& update : updates) update = input_.read_update(kFuzzMaxInstruments);
      if (call_count == 1 && input_.read_one_in(16)) feed_sequence_ += input_.read_below(8);
      test_time_ns += 10 * kMillisecondNs;
      require(publisher_->get_admission().admit_batch(
                  {make_private_session(1), feed_sequence_, test_time_ns, test_time_ns, updates}, test_time_ns) ==
                  PublishResult::kAccepted,
              "a valid feed message is accepted");
      feed_sequence_ += updates.size();
      poll_processes();
    }
  }

  void deliver_datagram(bool is_invalid) {
    const std::uint32_t source_index = input_.read_one_in(2) ? input_.read_below(4) : 0;
    DatagramBuilder builder(input_, host_, get_followed_epoch(), source_index);
    Bytes bytes = builder.build();
    Endpoint source = host_.context.get_endpoint(
        source_index, input_.read_one_in(16) ? static_cast<Port>(input_.read_below(5)) : builder.get_source_port());
    while (input_.read_one_in(4)) input_.patch_bytes(bytes);
    if (input_.read_one_in(32)) bytes.resize(sizeof(WireHeader) + input_.read_below(512));
    write_checksum(bytes);
    if (!is_invalid) {
      static_cast<void>(deliver(bytes, source));
      return;
    }

    // It must be valid before the damage, which could otherwise undo a patch.
    if (!MessageDecoder(config_, host_.context.host_index, *scratch_counters_).decode(bytes, source)) return;
    damage_datagram(bytes, source);
    const auto get_effects = [&] {
      return std::tuple(get_followed_epoch(), host_.writer.get_state().next_sequence, host_.send_count,
                        publisher_ && publisher_->is_active());
    };
    const auto effects = get_effects();
    const std::uint64_t drop_count = host_.get_drop_count();
    const std::uint64_t delivery_count = deliver(bytes, source);
    require(host_.get_drop_count() == drop_count + delivery_count, "each process counts an invalid datagram once");
    require(get_effects() == effects, "an invalid datagram has no effect");
  }

  // Makes it corrupt, truncated, of another stream or format version, from an unconfigured address or port, or
  // about an instrument that cannot exist.
  void damage_datagram(Bytes& bytes, Endpoint& source) {
    const bool has_update =
        read_unaligned<WireHeader>(bytes).type <= MessageType::kRepair && !get_data_range(bytes).is_empty();
    const std::uint32_t kind = input_.read_below(has_update ? 7 : 6);
    const std::size_t offset = input_.read_below(bytes.size());
    if (kind == 0) bytes[offset] ^= std::byte{1} << input_.read_below(8);
    if (kind == 1) bytes.resize(offset);
    if (kind == 2 || kind == 3) {
      bytes[kind == 2 ? offsetof(WireHeader, stream_id) : offsetof(WireHeader, format_version)] ^= std::byte{0x40};
      write_checksum(bytes);
    }
    if (kind == 4) source.address ^= 1U << (8 + offset % 24);
    if (kind == 5) source.port += 256;
    if (kind == 6) {
      BatchEncoder encoder(config_);
      const auto header = read_unaligned<DataHeader>(bytes);
      encoder.begin_data(header.header.type, header.header.epoch, header.publisher_address);
      for (std::uint32_t index = 0; index < std::min<std::uint32_t>(header.update_count, 8); ++index) {
        const std::uint32_t instrument_id =
            index == offset % std::min<std::uint32_t>(header.update_count, 8) ? kFuzzMaxInstruments : 0;
        encoder.add_update(
            {make_quote(instrument_id, 0, {}), header.first_sequence + index, header.base.origin_time_ns});
      }
      const std::span<const std::byte> encoded_bytes = encoder.finish_data().bytes;
      bytes.assign(encoded_bytes.begin(), encoded_bytes.end());
    }
  }

  // Returns how many processes read it.
  std::uint64_t deliver(const Bytes& bytes, const Endpoint& source) {
    const Bytes exact_copy(bytes.begin(), bytes.end());  // Its allocation ends with the datagram, for AddressSanitizer.
    const DatagramBatch batch{exact_copy, exact_copy.size()};
    std::uint64_t delivery_count = 0;
    const auto deliver_to = [&](auto& process) {
      if (!process) return;
      process->on_datagrams(batch, source, test_time_ns);
      ++delivery_count;
    };
    deliver_to(publisher_);
    deliver_to(sender_);
    deliver_to(receiver_);
    if (source != host_.context.get_endpoint(host_.context.host_index, Port::kRecovery)) deliver_to(server_);
    return delivery_count;
  }

  FuzzInput& input_;
  ClusterConfig config_;
  ProtocolHost host_;
  FixedSegmentProvider provider_;
  QueryingReader reader_;
  std::optional<PublisherCore> publisher_;
  std::optional<Sender> sender_;
  std::optional<Receiver> receiver_;
  std::optional<RecoveryServer> server_;
  std::unique_ptr<Counters> scratch_counters_ = std::make_unique<Counters>();
  std::uint64_t feed_sequence_ = 1;
};

}  // namespace

bool run_datagram_input(FuzzInput input) {
  test_time_ns = TestHost::kStartTimeNs;
  HostUnderTest host(input);
  bool was_live = false;
  while (!input.is_exhausted()) was_live = host.run_step() || was_live;
  return was_live;
}

}  // namespace furlong::test_support
