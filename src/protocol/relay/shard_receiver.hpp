#pragma once

#include "protocol/relay/batch_assembler.hpp"

namespace furlong {

// A Receiver's side of the rotation. Each function calls on_batch(batch, source) for the batches that become due, as if
// the publisher had sent them to this host.
class ShardReceiver {
 public:
  explicit ShardReceiver(const HostContext& context)
      : context_(context), reader_(context.config), assembler_(context.config) {}

  [[nodiscard]] bool is_forwarder(const Endpoint& source) const noexcept {
    return source == context_.config.get_endpoint(source.address, Port::kRelay);
  }

  [[nodiscard]] const Epoch& get_epoch() const noexcept { return assembler_.get_epoch(); }
  [[nodiscard]] std::int64_t get_last_arrival_ns() const noexcept { return last_arrival_ns_; }

  template <typename OnBatch>
  void on_fragments(const DatagramBatch& batch, const Endpoint& source, std::int64_t now_ns,
                    OnBatch&& on_batch) noexcept {
    last_arrival_ns_ = now_ns;
    const auto& hosts = context_.config.hosts;
    const auto host = std::ranges::find(hosts, source.address, &HostConfig::address);
    if (host == hosts.end() || host->is_removed) return context_.counters[Counter::kDatagramsUnconfigured].add();
    visit_datagrams(batch, [&](std::span<const std::byte> datagram) {
      const auto result = reader_.read_fragment(datagram);
      if (const Counter* const reason = std::get_if<Counter>(&result)) return context_.counters[*reason].add();
      const auto& [header, payload] = *std::get_if<Fragment>(&result);
      if (header.forwarder_address != source.address) return context_.counters[Counter::kDatagramsUnconfigured].add();
      if (!header.is_probe()) assembler_.add_fragment(header, payload, now_ns);
      release_batches(kNoTimeNs, on_batch);
      if (header.reporter_address == context_.get_host().address) send_receipt(header);
    });
  }

  // drained_ns precedes a receive call that found the live socket empty. Returns whether there was any batch.
  template <typename OnBatch>
  bool release_batches(std::int64_t drained_ns, OnBatch&& on_batch) noexcept {
    for (bool has_released = false;; has_released = true) {
      assembler_.skip_overdue_batches(drained_ns);
      const std::optional<ReceivedBatch> released = assembler_.release_batch();
      if (!released) return has_released;
      on_batch(released->batch, released->source);
    }
  }

 private:
  void send_receipt(const FragmentHeader& header) const noexcept {
    ProbeMessage receipt{
        .nonce = header.forwarder_address, .send_time_ns = header.send_time_ns, .purpose = ProbePurpose::kReceipt};
    receipt.header.epoch = header.header.epoch;
    context_.send_message(context_.config.get_endpoint(header.publisher_address, Port::kSender), receipt);
  }

  HostContext context_;
  FragmentReader reader_;
  BatchAssembler assembler_;
  std::int64_t last_arrival_ns_ = kNoTimeNs;
};

}  // namespace furlong
