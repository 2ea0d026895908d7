#pragma once

#include <map>

#include "protocol/relay/batch_assembler.hpp"

namespace furlong {

// A Receiver's side of the rotation. Each function calls on_batch(batch, source) for the batches that become due, as if
// the publisher had sent them to this host.
class ShardReceiver {
 public:
  explicit ShardReceiver(const HostContext& context)
      : context_(context), reader_(context.config), assembler_(context.config) {}

  [[nodiscard]] bool has_fragments(const DatagramBatch& batch, const Endpoint& source) const noexcept {
    // The link's fragments and the direct probes come from a sender's own port.
    if (get_message_type(batch.bytes) == MessageType::kFragment) return true;
    return !context_.config.is_link() && source == context_.config.get_endpoint(source.address, Port::kRelay);
  }

  [[nodiscard]] const Epoch& get_epoch() const noexcept { return epoch_; }
  // Of the link's source at `address`.
  [[nodiscard]] std::uint64_t get_end_number(std::uint32_t address) const noexcept {
    const auto entry = link_assemblers_.find(address);
    return entry != link_assemblers_.end() ? entry->second.get_end_number() : 0;
  }
  [[nodiscard]] std::int64_t get_last_arrival_ns() const noexcept { return last_arrival_ns_; }
  // Inside on_batch: when that batch was complete. Otherwise kMaxTimeNs.
  [[nodiscard]] std::int64_t get_held_since_ns() const noexcept { return held_since_ns_; }

  template <typename OnBatch>
  void on_fragments(const DatagramBatch& batch, const Endpoint& source, std::int64_t now_ns,
                    OnBatch&& on_batch) noexcept {
    last_arrival_ns_ = now_ns;
    const auto& hosts = context_.config.hosts;
    const auto host = std::ranges::find(hosts, source.address, &HostConfig::address);
    // A forwarder's lease need not be known here, so a host that was stalled or has just started loses no shard.
    if ((host == hosts.end() || host->is_removed) && !context_.config.may_join(source.address))
      return context_.counters[Counter::kDatagramsUnconfigured].add();
    if (context_.config.is_link() && (host == hosts.end() || host->is_removed)) return;  // It precedes a cancellation.
    visit_datagrams(batch, [&](std::span<const std::byte> datagram) {
      const auto result = reader_.read_fragment(datagram);
      if (const Counter* const reason = std::get_if<Counter>(&result)) return context_.counters[*reason].add();
      const auto& [header, payload] = *std::get_if<Fragment>(&result);
      if (header.forwarder_address != source.address) return context_.counters[Counter::kDatagramsUnconfigured].add();
      if (!header.is_probe()) {
        select_assembler(source.address).add_fragment(header, payload, now_ns);
        epoch_ = std::max(epoch_, header.header.epoch);
      }
      release_batches(kNoTimeNs, on_batch);
      if (header.reporter_address == context_.get_host().address) send_receipt(header);
    });
  }

  // drained_ns precedes a receive call that found the live socket empty. Returns whether there was any batch.
  template <typename OnBatch>
  bool release_batches(std::int64_t drained_ns, OnBatch&& on_batch) noexcept {
    bool has_released = release_from(assembler_, drained_ns, on_batch);
    for (auto& [address, assembler] : link_assemblers_) has_released |= release_from(assembler, drained_ns, on_batch);
    return has_released;
  }

 private:
  // On the link, each source numbers its own batches.
  BatchAssembler& select_assembler(std::uint32_t source_address) noexcept {
    if (!context_.config.is_link()) [[likely]]
      return assembler_;
    return link_assemblers_.try_emplace(source_address, context_.config).first->second;
  }

  template <typename OnBatch>
  bool release_from(BatchAssembler& assembler, std::int64_t drained_ns, OnBatch& on_batch) noexcept {
    for (bool has_released = false;; has_released = true) {
      assembler.skip_overdue_batches(drained_ns);
      const std::optional<AssembledBatch> released = assembler.release_batch();
      if (!released) return has_released;
      held_since_ns_ = released->complete_ns;
      on_batch(released->batch, released->source);
      held_since_ns_ = kMaxTimeNs;
    }
  }

  void send_receipt(const FragmentHeader& header) const noexcept {
    ProbeMessage receipt{
        .nonce = header.forwarder_address, .send_time_ns = header.send_time_ns, .purpose = ProbePurpose::kReceipt};
    receipt.header.epoch = header.header.epoch;
    if (context_.config.is_relayed && assembler_.get_epoch() == header.header.epoch)
      receipt.batch_end_number = assembler_.get_end_number();
    context_.send_message(context_.config.get_endpoint(header.publisher_address, Port::kSender), receipt);
  }

  HostContext context_;
  FragmentReader reader_;
  BatchAssembler assembler_;
  std::map<std::uint32_t, BatchAssembler> link_assemblers_;  // By the source's address.
  Epoch epoch_;                                              // The highest of any fragment with data.
  std::int64_t last_arrival_ns_ = kNoTimeNs;
  std::int64_t held_since_ns_ = kMaxTimeNs;
};

}  // namespace furlong
