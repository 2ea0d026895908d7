#include "protocol/relay/fragment.hpp"

#include "protocol/message_decoder.hpp"

namespace furlong {
namespace {

bool is_valid_body(const FragmentHeader& header, std::size_t payload_size) noexcept {
  if (header.header.epoch.counter == 0 || header.header.epoch.counter >= kMaxSequence ||
      header.batch_number >= kMaxSequence || header.send_time_ns <= -kMaxTimeNs || header.send_time_ns >= kMaxTimeNs) {
    return false;
  }
  if (header.is_probe()) return payload_size == 0;
  const BatchLayout& layout = header.layout;
  return layout.batch_size != 0 && layout.datagram_size != 0 && layout.data_shard_count <= kMaxDataShardCount &&
         layout.parity_shard_count <= std::min<std::size_t>(layout.data_shard_count, kMaxParityShardCount) &&
         layout.column_count <= kMaxColumnCount && header.shard_index < layout.get_shard_count() &&
         header.column_index < layout.column_count && payload_size == layout.get_payload_size();
}

}  // namespace

std::size_t write_fragment(const HostContext& context, FragmentHeader header, std::span<const std::byte> payload,
                           std::span<std::byte> output) noexcept {
  header.publisher_address = context.get_host().address;
  const std::span<std::byte> datagram = output.first(sizeof(header) + payload.size());
  std::memcpy(datagram.data(), &header, sizeof(header));
  std::ranges::copy(payload, datagram.begin() + sizeof(header));
  context.envelope_writer->seal_datagram(datagram, sizeof(header));
  return datagram.size();
}

std::variant<Fragment, Counter> FragmentReader::read_fragment(std::span<const std::byte> datagram) noexcept {
  const EnvelopeStatus status = envelope_reader_.verify_datagram(datagram);
  if (status != EnvelopeStatus::kValid) return get_drop_counter(status);
  const Fragment fragment{read_fixed_part<FragmentHeader>(datagram), get_payload(datagram)};
  if (fragment.header.header.type != MessageType::kFragment) return Counter::kDatagramsUnconfigured;
  if (!is_valid_body(fragment.header, fragment.payload.size())) return Counter::kDatagramsMalformed;
  const auto is_publisher = [&](const HostConfig& host) {
    return host.is_publisher && host.address == fragment.header.publisher_address;
  };
  if (std::ranges::none_of(config_.hosts, is_publisher)) return Counter::kDatagramsUnconfigured;
  return fragment;
}

}  // namespace furlong
