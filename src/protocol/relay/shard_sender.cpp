#include "protocol/relay/shard_sender.hpp"

#include "protocol/relay/batch_assembler.hpp"
#include "protocol/relay/erasure_code.hpp"

namespace furlong {
namespace {

constexpr std::int64_t kReviewIntervalNs = kMillisecondNs;
constexpr int kMaxProbesPerReview = 4;
// A forwarder makes one send for each host, so batching adds a delay of the same order as forwarding does.
constexpr std::int64_t kBatchIntervalPerHostNs = 8 * kMicrosecondNs;
constexpr std::int64_t kMaxIdleBatchIntervalNs = 500 * kMicrosecondNs;
// Each shard costs every host a send and a receive, whose fixed cost is that of copying several kilobytes.
constexpr std::size_t kMinShardSize = 8000;
// At 2M updates/s a batch then has 13 datagrams, so its parity adds a seventh.
constexpr std::int64_t kLinkBatchIntervalNs = kMillisecondNs;

std::size_t divide_rounding_up(std::size_t dividend, std::size_t divisor) noexcept {
  return (dividend + divisor - 1) / divisor;
}

}  // namespace

BatchLayout select_layout(const DatagramBatch& batch, std::size_t max_datagram_size,
                          std::size_t max_data_shard_count) noexcept {
  const std::size_t fragment_count = divide_rounding_up(batch.bytes.size(), max_datagram_size - sizeof(FragmentHeader));
  const std::size_t data_count =
      std::max<std::size_t>(std::min({max_data_shard_count, fragment_count, batch.bytes.size() / kMinShardSize}), 1);
  return {.batch_size = static_cast<std::uint16_t>(batch.bytes.size()),
          .datagram_size = static_cast<std::uint16_t>(batch.datagram_size),
          .data_shard_count = static_cast<std::uint8_t>(data_count),
          .parity_shard_count = static_cast<std::uint8_t>(std::min(data_count, kMaxParityShardCount)),
          .column_count = static_cast<std::uint8_t>(divide_rounding_up(fragment_count, data_count))};
}

ShardSender::ShardSender(const HostContext& context, std::size_t max_data_shard_count)
    : context_(context), max_data_shard_count_(max_data_shard_count), rotation_(context) {
  if (context.config.transport != TransportKind::kUnicast) return;
  shards_.resize(kMaxCodedBatchSize);
  datagrams_.resize(kMaxBytesPerSend);
}

void ShardSender::start_epoch(const Epoch& epoch, std::int64_t now_ns) noexcept {
  if (context_.config.transport != TransportKind::kUnicast) return;
  epoch_ = epoch;
  if (!context_.config.is_relayed) batch_number_ = 0;
  rotation_.reset(now_ns);
  window_ = SendWindow();
}

void ShardSender::on_receipt(const ProbeMessage& receipt, std::int64_t now_ns) noexcept {
  if (receipt.header.epoch != epoch_) return;
  skip_batch_numbers(receipt.batch_end_number);
  rotation_.on_reporter(receipt.route.source_address, now_ns);
  if (receipt.nonce == context_.get_host().address) return;  // Of a direct probe.
  rotation_.on_receipt(static_cast<std::uint32_t>(receipt.nonce), receipt.send_time_ns, now_ns);
  window_.record_receipt(receipt.send_time_ns, now_ns);
}

// The jump makes every host start a new window, also one that has seen somewhat more than the reporter.
void ShardSender::skip_batch_numbers(std::uint64_t end_number) noexcept {
  if (end_number > batch_number_) batch_number_ = end_number + 4 * BatchAssembler::kWindowSize;
}

void ShardSender::poll(std::int64_t now_ns) noexcept {
  if (epoch_ == Epoch{} || now_ns < next_review_ns_) return;
  next_review_ns_ = now_ns + kReviewIntervalNs;
  rotation_.review_hosts(now_ns);
  for (int count = 0; count < kMaxProbesPerReview; ++count) {
    const std::optional<std::uint32_t> index = rotation_.find_host_to_probe(now_ns);
    if (!index) break;
    send_probe(context_.config.hosts[*index].address, rotation_.begin_sample(*index, now_ns),
               context_.get_endpoint(*index, Port::kRelay), now_ns);
  }
  for (int count = 0; count < kMaxProbesPerReview; ++count) {
    const std::optional<std::uint32_t> index = rotation_.begin_direct_probe(now_ns);
    if (!index) break;
    send_probe(context_.get_host().address, context_.config.hosts[*index].address,
               context_.get_endpoint(*index, Port::kLive), now_ns);
  }
}

void ShardSender::send_probe(std::uint32_t forwarder_address, std::uint32_t reporter_address,
                             const Endpoint& destination, std::int64_t now_ns) noexcept {
  FragmentHeader probe{
      .send_time_ns = now_ns, .reporter_address = reporter_address, .forwarder_address = forwarder_address};
  probe.header.epoch = epoch_;
  const std::size_t size = write_fragment(context_, probe, {}, datagrams_);
  context_.transport.send(destination, {std::span(datagrams_).first(size), size});
}

std::int64_t ShardSender::get_batch_interval_ns() const noexcept {
  const ClusterConfig& config = context_.config;
  if (config.is_link()) return kLinkBatchIntervalNs;
  const std::int64_t idle_ns = std::min(kBatchIntervalPerHostNs * std::ssize(config.hosts), kMaxIdleBatchIntervalNs);
  // A forwarder cannot join batches, so one that falls behind catches up only if they become fewer.
  return std::max(std::min(idle_ns, config.max_age_ns / 8),
                  std::min(rotation_.get_round_trip_ns() / 8, kMaxBatchIntervalNs));
}

FragmentHeader ShardSender::begin_batch(const DatagramBatch& batch, const BatchLayout& layout,
                                        std::int64_t now_ns) noexcept {
  FragmentHeader header{.batch_number = batch_number_++, .send_time_ns = now_ns, .layout = layout};
  header.header.epoch = epoch_;
  if (batch.bytes.size() >= sizeof(DataHeader)) {
    const auto first = read_unaligned<DataHeader>(batch.bytes);
    if (first.update_count != 0) SenderDelay::from_flags(first.feed_flags).write_to(header.sender_delay);
  }
  std::fill_n(std::ranges::copy(batch.bytes, shards_.begin()).out,
              layout.data_shard_count * layout.get_shard_size() - batch.bytes.size(), std::byte{});
  return header;
}

void ShardSender::send_batch(const DatagramBatch& batch, std::int64_t now_ns, bool is_full) noexcept {
  if (is_full) window_.record_full_batch(now_ns);
  const std::span<const std::uint32_t> members = rotation_.get_members();
  const BatchLayout layout = select_layout(batch, context_.config.get_max_datagram_size(),
                                           std::min(max_data_shard_count_, members.size() - kMaxParityShardCount));
  FragmentHeader header = begin_batch(batch, layout, now_ns);
  for (std::size_t index = 0; index < layout.get_shard_count(); ++index) {
    header.shard_index = static_cast<std::uint8_t>(index);
    if (index == layout.data_shard_count) compute_parity_shards(layout, shards_);
    // Each forwarder starts with the hosts that follow it in the list, so evenly spaced ones serve different hosts
    // first.
    const std::uint32_t host_index =
        members[(header.batch_number + index * members.size() / layout.get_shard_count()) % members.size()];
    header.reporter_address = rotation_.begin_sample(host_index, now_ns);
    header.forwarder_address = context_.config.hosts[host_index].address;
    send_shard(header, context_.get_endpoint(host_index, Port::kRelay));
  }
}

FragmentHeader ShardSender::encode_link_batch(const DatagramBatch& batch, std::int64_t now_ns) noexcept {
  const std::size_t fragment_count =
      divide_rounding_up(batch.bytes.size(), context_.config.get_max_datagram_size() - sizeof(FragmentHeader));
  const std::size_t column_count = divide_rounding_up(fragment_count, kMaxDataShardCount);
  const BatchLayout layout{
      .batch_size = static_cast<std::uint16_t>(batch.bytes.size()),
      .datagram_size = static_cast<std::uint16_t>(batch.datagram_size),
      .data_shard_count = static_cast<std::uint8_t>(divide_rounding_up(fragment_count, column_count)),
      .parity_shard_count = 1,
      .column_count = static_cast<std::uint8_t>(column_count)};
  FragmentHeader header = begin_batch(batch, layout, now_ns);
  header.forwarder_address = context_.get_host().address;
  compute_parity_shards(layout, shards_);
  return header;
}

void ShardSender::send_link_batch(FragmentHeader header, const Endpoint& destination) noexcept {
  for (std::size_t index = 0; index < header.layout.get_shard_count(); ++index) {
    header.shard_index = static_cast<std::uint8_t>(index);
    send_shard(header, destination);
  }
}

// What a full buffer refuses is lost like any other shard.
void ShardSender::send_shard(FragmentHeader header, const Endpoint& destination) noexcept {
  const BatchLayout& layout = header.layout;
  const std::size_t payload_size = layout.get_payload_size();
  const std::size_t datagram_size = sizeof(header) + payload_size;
  const std::span<const std::byte> shard = std::span(shards_).subspan(header.shard_index * layout.get_shard_size());
  const std::uint32_t reporter_address = header.reporter_address;
  for (std::size_t size = 0; header.column_index < layout.column_count; ++header.column_index) {
    const bool is_last = header.column_index + 1 == layout.column_count;
    header.reporter_address = is_last ? reporter_address : 0;
    size += write_fragment(context_, header, shard.subspan(header.column_index * payload_size, payload_size),
                           std::span(datagrams_).subspan(size));
    if (!is_last && size < get_max_send_size(datagram_size)) continue;
    context_.counters[Counter::kLiveBytesSent].add(
        context_.transport.send(destination, {std::span(datagrams_).first(std::exchange(size, 0)), datagram_size}));
  }
}

}  // namespace furlong
