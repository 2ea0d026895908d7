#include "node/racing_inputs.hpp"

namespace furlong {

std::unique_ptr<RacingInputs> RacingInputs::make_if_configured(WriterHost& host) {
  const HostConfig& config = host.get_context().get_host();
  if (!config.has_mirror_thread || config.idle_strategy != IdleStrategy::kSpin) return nullptr;
  return std::make_unique<RacingInputs>(host);
}

RacingInputs::RacingInputs(WriterHost& host)
    : reloader_(host.get_reloader()),
      config_(host.get_context().config),
      writer_(host.get_writer(), host.get_context().counters),
      socket_(host.get_transport().get_sockets().redirect_channel(get_live_channel(1), queue_)),
      mirror_racer_(config_, host.get_context().host_index, writer_) {}

void RacingInputs::set_line_racer(std::shared_ptr<LineRacer> racer) noexcept {
  line_racer_ = std::move(racer);
  polled_line_racer_.store(line_racer_.get(), std::memory_order_release);
}

bool RacingInputs::poll_mirror_group() noexcept {
  const ReceiveResult result = queue_.has_space() ? socket_.receive() : ReceiveResult{};
  if (!result.batches.empty()) queue_.push_batches(result.batches);
  reloader_.update_hosts(config_);
  queue_.visit_pushed_datagrams([&](std::span<const std::byte> bytes, const Endpoint& source, std::int64_t) {
    return mirror_racer_.on_datagrams({bytes, bytes.size()}, source, get_time_ns());
  });
  return !result.batches.empty();
}

}  // namespace furlong
