#pragma once

#include <vector>

#include "protocol/relay/rotation.hpp"
#include "protocol/relay/send_window.hpp"

namespace furlong {

// `batch` has at most kMaxBytesPerSend. One data shard gets one copy, and more get two parity shards.
[[nodiscard]] BatchLayout select_layout(const DatagramBatch& batch, std::size_t max_datagram_size,
                                        std::size_t max_data_shard_count) noexcept;

// The publisher's side of the rotation. It reaches every other host, standbys included.
//
// Invariant: the shards of one batch go to different hosts, and a publisher's batch numbers are consecutive from 0 in
// each epoch.
class ShardSender {
 public:
  // More data shards take fewer bytes, but make it likelier that three of a batch's hosts are slow at once. With 1,
  // each batch is sent as two whole copies. bench/network/rotation_bench.cpp compares them (journal/relay-rotation.md).
  static constexpr std::size_t kDefaultDataShardCount = 4;
  static constexpr std::int64_t kMaxBatchIntervalNs = 2 * kMillisecondNs;

  explicit ShardSender(const HostContext& context, std::size_t max_data_shard_count = kDefaultDataShardCount);

  void start_epoch(const Epoch& epoch, std::int64_t now_ns) noexcept;
  void on_receipt(const ProbeMessage& receipt, std::int64_t now_ns) noexcept;
  // Reviews the members, and probes hosts.
  void poll(std::int64_t now_ns) noexcept;
  // It must be active. A batch is full if more updates wait behind it.
  void send_batch(const DatagramBatch& batch, std::int64_t now_ns, bool is_full = false) noexcept;

  // On the link, each subscriber gets all shards of a batch, and one parity shard saves a round trip for a lost
  // datagram.
  [[nodiscard]] FragmentHeader encode_link_batch(const DatagramBatch& batch, std::int64_t now_ns) noexcept;
  void send_link_batch(FragmentHeader header, const Endpoint& destination) noexcept;
  // Hosts have seen batches below end_number in this epoch: of another gateway, or of an earlier run of this one.
  void skip_batch_numbers(std::uint64_t end_number) noexcept;

  // If false, the caller sends to each host itself.
  [[nodiscard]] bool is_active() const noexcept {
    return !rotation_.get_members().empty() || context_.config.is_link();
  }
  // The least time between two batches that are not full. Each costs every host about two sends and two receives.
  [[nodiscard]] std::int64_t get_batch_interval_ns() const noexcept;
  // Whether the batch after a full one may leave before kMaxBatchIntervalNs.
  [[nodiscard]] bool is_window_open() const noexcept { return window_.is_open(rotation_.get_members().size()); }

 private:
  // Copies `batch` to the data shards, and returns its header.
  FragmentHeader begin_batch(const DatagramBatch& batch, const BatchLayout& layout, std::int64_t now_ns) noexcept;
  void send_probe(std::uint32_t forwarder_address, std::uint32_t reporter_address, const Endpoint& destination,
                  std::int64_t now_ns) noexcept;
  void send_shard(FragmentHeader header, const Endpoint& destination) noexcept;

  HostContext context_;
  std::size_t max_data_shard_count_;
  Rotation rotation_;
  SendWindow window_;
  Epoch epoch_;
  std::uint64_t batch_number_ = 0;
  std::int64_t next_review_ns_ = kNoTimeNs;
  std::vector<std::byte> shards_;
  std::vector<std::byte> datagrams_;
};

}  // namespace furlong
