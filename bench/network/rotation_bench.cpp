// Compares the codes of the unicast rotation on a model of separate machines. The state machines are the product's, and
// every rebuilt batch is compared with what was sent. Only the time is modelled: links of limited speed, a cost for
// each send and each packet, and forwarding threads that the hypervisor stalls at random.
#include <fmt/format.h>
#include <CLI/CLI.hpp>

#include <deque>
#include <queue>
#include <random>

#include "protocol/relay/forwarder.hpp"
#include "protocol/relay/shard_receiver.hpp"
#include "protocol/relay/shard_sender.hpp"

namespace furlong {
namespace {

struct Options {
  std::uint32_t host_count = 60;
  std::uint32_t mtu = 9000;
  std::size_t data_shard_count = ShardSender::kDefaultDataShardCount;
  double base_mb_per_second = 20;
  double burst_mb_per_second = 100;  // For the last tenth of each second.
  double output_mb_per_second = 360;
  double input_mb_per_second = 250;
  std::int64_t one_way_delay_us = 800;
  std::int64_t send_cost_us = 15;
  std::int64_t packet_cost_us = 3;
  double stall_fraction = 0.03;
  std::int64_t mean_stall_us = 3000;
  bool has_faults = false;
  std::int64_t duration_seconds = 3;
  std::uint64_t seed = 1;
};

// With has_faults, from kFaultStartNs on, which is inside the first burst.
constexpr std::uint32_t kDeadHost = 1;
constexpr std::uint32_t kSlowHost = 2;   // 20 ms on its output.
constexpr std::uint32_t kLossyHost = 3;  // 5% of its packets, each way.
constexpr std::int64_t kFaultStartNs = 920 * kMillisecondNs;

struct Packet {
  std::int64_t time_ns = 0;
  bool has_passed_input = false;
  Endpoint source;
  Endpoint destination;
  std::shared_ptr<const std::vector<std::byte>> bytes;
  DatagramBatch batch;
  friend bool operator>(const Packet& left, const Packet& right) { return left.time_ns > right.time_ns; }
};

class Model;

struct Socket final : DatagramSink {
  Socket(Model& owner, Endpoint local_endpoint) : model(owner), endpoint(local_endpoint) {}
  std::size_t send(const Endpoint& destination, const DatagramBatch& batch) noexcept override;

  Model& model;
  Endpoint endpoint;
};

// Its address is its index plus 1.
struct Machine {
  Machine(Model& model, const ClusterConfig& config, std::uint32_t index)
      : relay_socket(model, config.get_endpoint(index + 1, index == 0 ? Port::kSender : Port::kRelay)),
        writer_socket(model, config.get_endpoint(index + 1, Port::kWriter)),
        forwarder({config, index, relay_socket, *counters, index}),
        receiver({config, index, writer_socket, *counters, index}) {}

  std::unique_ptr<Counters> counters = std::make_unique<Counters>();
  Socket relay_socket;
  Socket writer_socket;
  Forwarder forwarder;
  ShardReceiver receiver;
  std::int64_t output_free_ns = 0;
  std::int64_t input_free_ns = 0;
  std::int64_t stall_begin_ns = 0;
  std::int64_t stall_end_ns = 0;
  std::vector<std::int64_t> release_times_ns;  // By batch number. 0: never.
};

class Model {
 public:
  explicit Model(const Options& options) : options_(options), random_(options.seed) {
    for (std::uint32_t index = 0; index < options.host_count; ++index)
      config_.hosts.push_back({.address = index + 1, .is_publisher = index == 0});
    for (std::uint32_t index = 0; index < options.host_count; ++index) machines_.emplace_back(*this, config_, index);
    std::ranges::generate(noise_, [&] { return static_cast<std::byte>(random_()); });
  }

  void run_load() {
    constexpr std::int64_t kStepNs = 50 * kMicrosecondNs;
    ShardSender sender({config_, 0, machines_[0].relay_socket, *machines_[0].counters, 1}, options_.data_shard_count);
    sender.start_epoch({1, 1}, 0);
    for (std::int64_t step_ns = 0, batch_ns = 0; step_ns < (options_.duration_seconds + 1) * kSecondNs;
         step_ns += kStepNs) {
      deliver_packets(sender, step_ns);
      sender.poll(now_ns_ = step_ns);
      if (now_ns_ - batch_ns < sender.get_batch_interval_ns() || now_ns_ > options_.duration_seconds * kSecondNs)
        continue;
      const bool is_burst = now_ns_ % kSecondNs >= 900 * kMillisecondNs;
      const double mean_size = (is_burst ? options_.burst_mb_per_second : options_.base_mb_per_second) * 1e-3 *
                               static_cast<double>(now_ns_ - batch_ns);
      send_bytes(sender, static_cast<std::size_t>(mean_size * std::gamma_distribution(4.0, 0.25)(random_)),
                 (std::exchange(batch_ns, now_ns_) + now_ns_) / 2);
    }
  }

  void transmit_batch(const Endpoint& source, const Endpoint& destination, const DatagramBatch& batch) {
    if (!last_bytes_ || last_bytes_->size() != batch.bytes.size() ||
        std::memcmp(last_bytes_->data(), batch.bytes.data(), batch.bytes.size()) != 0)
      last_bytes_ = std::make_shared<std::vector<std::byte>>(batch.bytes.begin(), batch.bytes.end());
    const DatagramBatch copy{*last_bytes_, batch.datagram_size};
    if (source.address == destination.address)
      return packets_.push({now_ns_, true, source, destination, last_bytes_, copy});
    if (has_fault(source, kDeadHost) || has_fault(destination, kDeadHost)) return;
    std::int64_t& free_ns = machines_[source.address - 1].output_free_ns;
    free_ns = std::max(free_ns, now_ns_) + options_.send_cost_us * kMicrosecondNs +
              get_transfer_ns(batch, options_.output_mb_per_second);
    const std::int64_t time_ns =
        free_ns + options_.one_way_delay_us * kMicrosecondNs + (has_fault(source, kSlowHost) ? 20 * kMillisecondNs : 0);
    if (!has_fault(source, kLossyHost) && !has_fault(destination, kLossyHost))
      return packets_.push({time_ns, false, source, destination, last_bytes_, copy});
    visit_datagrams(copy, [&](std::span<const std::byte> datagram) {
      if (random_() % 20 != 0)
        packets_.push({time_ns, false, source, destination, last_bytes_, {datagram, datagram.size()}});
    });
  }

  // Latency is that of in-order delivery, weighted by bytes. A lost batch is repaired 12 ms and a round trip later.
  void print_report() const {
    std::array<std::vector<double>, 3> percentiles_ms;
    std::size_t lost_count = 0;
    for (std::size_t index = kLossyHost + 1; index < machines_.size(); ++index) {
      std::vector<std::pair<std::int64_t, std::size_t>> latencies;
      std::int64_t time_ns = 0;
      for (std::size_t number = 0; number < batches_.size(); ++number) {
        const std::int64_t release_ns = machines_[index].release_times_ns[number];
        lost_count += release_ns == 0 ? 1 : 0;
        const std::int64_t repair_ns =
            batches_[number].origin_ns + (12'000 + 4 * options_.one_way_delay_us) * kMicrosecondNs;
        time_ns = std::max(time_ns, release_ns != 0 ? release_ns : repair_ns);
        latencies.emplace_back(time_ns - batches_[number].origin_ns, batches_[number].size);
      }
      std::ranges::sort(latencies);
      constexpr std::array kFractions{0.5, 0.99, 0.999};
      for (std::size_t rank = 0, size = 0; const auto& [latency_ns, batch_size] : latencies) {
        for (size += batch_size;
             rank < 3 && static_cast<double>(size) >= kFractions[rank] * static_cast<double>(stream_size_); ++rank)
          percentiles_ms[rank].push_back(static_cast<double>(latency_ns) / 1e6);
      }
    }
    for (auto& values : percentiles_ms) std::ranges::sort(values);
    const std::size_t median = percentiles_ms[0].size() / 2;
    const Counters& counters = *machines_[0].counters;
    fmt::print(
        "p50_ms={:.2f} p99_ms={:.2f} p999_ms={:.2f} last_host_p99_ms={:.2f} lost_batches={} sent_ratio={:.2f} "
        "members={}\n",
        percentiles_ms[0][median], percentiles_ms[1][median], percentiles_ms[2][median], percentiles_ms[1].back(),
        lost_count, static_cast<double>(counters[Counter::kLiveBytesSent].get()) / static_cast<double>(stream_size_),
        member_count_);
  }

 private:
  struct SentBatch {
    std::int64_t origin_ns = 0;
    std::size_t size = 0;
    std::uint64_t hash = 0;
  };

  [[nodiscard]] bool has_fault(const Endpoint& endpoint, std::uint32_t host_index) const {
    return options_.has_faults && now_ns_ >= kFaultStartNs && endpoint.address == host_index + 1;
  }
  [[nodiscard]] std::int64_t get_transfer_ns(const DatagramBatch& batch, double mb_per_second) const {
    const auto packet_count = static_cast<std::int64_t>((batch.bytes.size() - 1) / batch.datagram_size + 1);
    return std::max(packet_count * options_.packet_cost_us * kMicrosecondNs,
                    static_cast<std::int64_t>(static_cast<double>(batch.bytes.size()) * 1e3 / mb_per_second));
  }

  // A batch is its number, and then the start of noise_.
  void send_bytes(ShardSender& sender, std::size_t size, std::int64_t origin_ns) {
    while (size >= sizeof(std::size_t)) {
      const std::size_t number = batches_.size();
      SentBatch& batch = batches_.emplace_back(
          SentBatch{origin_ns, std::min(size, get_max_send_size(config_.get_max_datagram_size()))});
      for (Machine& machine : machines_) machine.release_times_ns.push_back(0);
      std::memcpy(noise_.data(), &number, sizeof(number));
      batch.hash = hash_bytes(std::span(noise_).first(batch.size));
      if (sender.is_active())
        sender.send_batch({std::span(noise_).first(batch.size), config_.get_max_datagram_size()}, now_ns_);
      member_count_ = (*machines_[0].counters)[Counter::kForwardingHosts].get();
      stream_size_ += batch.size;
      size -= batch.size;
    }
  }

  void deliver_packets(ShardSender& sender, std::int64_t end_ns) {
    while (!packets_.empty() && packets_.top().time_ns <= end_ns) {
      Packet packet = packets_.top();
      packets_.pop();
      now_ns_ = packet.time_ns;
      Machine& machine = machines_[packet.destination.address - 1];
      if (!std::exchange(packet.has_passed_input, true)) {
        packet.time_ns = machine.input_free_ns =
            std::max(machine.input_free_ns, now_ns_) + get_transfer_ns(packet.batch, options_.input_mb_per_second);
        packets_.push(packet);
      } else if (packet.destination.address == 1) {
        sender.on_receipt(decode_fixed_part<ProbeMessage>(packet.batch.bytes), now_ns_);
      } else if (packet.destination == machine.relay_socket.endpoint) {
        forward_packet(machine, packet);
      } else {
        const auto on_batch = [&](const DatagramBatch& batch, const Endpoint&) { check_batch(machine, batch.bytes); };
        machine.receiver.on_fragments(packet.batch, packet.source, now_ns_, on_batch);
        machine.receiver.release_batches(now_ns_, on_batch);
      }
    }
  }

  void forward_packet(Machine& machine, const Packet& packet) {
    const auto draw_ns = [&](double factor) {
      return static_cast<std::int64_t>(factor * 1e3 * static_cast<double>(options_.mean_stall_us) *
                                       std::exponential_distribution()(random_));
    };
    while (machine.stall_end_ns <= now_ns_) {
      machine.stall_begin_ns = machine.stall_end_ns + draw_ns(1 / options_.stall_fraction - 1);
      machine.stall_end_ns = machine.stall_begin_ns + draw_ns(1);
    }
    if (now_ns_ >= machine.stall_begin_ns)
      machine.output_free_ns = std::max(machine.output_free_ns, machine.stall_end_ns);
    machine.forwarder.on_datagrams(packet.batch, packet.source, now_ns_);
    machine.forwarder.flush_fragments();
  }

  void check_batch(Machine& machine, std::span<const std::byte> bytes) {
    const auto number = read_unaligned<std::size_t>(bytes);
    if (number >= batches_.size() || bytes.size() != batches_[number].size ||
        hash_bytes(bytes) != batches_[number].hash || std::exchange(machine.release_times_ns[number], now_ns_) != 0) {
      fmt::print(stderr, "a rebuilt batch is wrong or repeated: batch_number={}\n", number);
      std::abort();
    }
  }

  Options options_;
  std::mt19937_64 random_;
  ClusterConfig config_{
      .stream = "bench", .max_age_ns = 100 * kMillisecondNs, .transport = TransportKind::kUnicast, .mtu = options_.mtu};
  std::deque<Machine> machines_;
  std::priority_queue<Packet, std::vector<Packet>, std::greater<>> packets_;
  std::shared_ptr<const std::vector<std::byte>> last_bytes_;
  std::vector<std::byte> noise_{kMaxBytesPerSend + 1};
  std::vector<SentBatch> batches_;
  std::size_t stream_size_ = 0;
  std::uint64_t member_count_ = 0;  // At the last batch.
  std::int64_t now_ns_ = 0;
};

std::size_t Socket::send(const Endpoint& destination, const DatagramBatch& batch) noexcept {
  model.transmit_batch(endpoint, destination, batch);
  return batch.bytes.size();
}

}  // namespace
}  // namespace furlong

int main(int argument_count, char** arguments) try {
  furlong::Options options;
  CLI::App app("Models the unicast rotation on separate machines");
  app.option_defaults()->always_capture_default();
  app.add_option("--hosts", options.host_count)->check(CLI::Range(8, 1024));
  app.add_option("--mtu", options.mtu)->check(CLI::Range(576, 9000));
  app.add_option("--data-shards", options.data_shard_count, "1 sends two whole copies")
      ->check(CLI::Range(std::size_t{1}, furlong::kMaxDataShardCount));
  app.add_option("--base-mb-per-second", options.base_mb_per_second)->check(CLI::Range(1, 1000));
  app.add_option("--burst-mb-per-second", options.burst_mb_per_second)->check(CLI::Range(1, 1000));
  app.add_option("--one-way-delay-us", options.one_way_delay_us)->check(CLI::NonNegativeNumber);
  app.add_option("--send-cost-us", options.send_cost_us)->check(CLI::NonNegativeNumber);
  app.add_option("--stall-fraction", options.stall_fraction)->check(CLI::Range(1e-6, 0.9));
  app.add_flag("--faults", options.has_faults, "one dead, one slow and one lossy host");
  app.add_option("--seconds", options.duration_seconds)->check(CLI::Range(1, 60));
  app.add_option("--seed", options.seed);
  CLI11_PARSE(app, argument_count, arguments);
  furlong::Model model(options);
  model.run_load();
  model.print_report();
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
