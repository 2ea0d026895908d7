#include "simulation/host.hpp"

#include <stdexcept>

namespace furlong::simulation {
namespace {

constexpr std::size_t kSocketCapacity = 400;
constexpr std::size_t kFeedQueueCapacity = 1500;

std::span<std::byte> get_bytes(SegmentMemory& memory) { return std::as_writable_bytes(std::span(memory)); }

void enqueue(Thread& thread, Packet packet) {
  if (thread.inbox.size() < kSocketCapacity) thread.inbox.push_back(std::move(packet));
}

template <typename Machine>
void drain(Thread& thread, Machine& machine, std::int64_t now_ns) {
  for (; !thread.inbox.empty(); thread.inbox.pop_front()) {
    machine.on_datagrams(thread.inbox.front().get_batch(), thread.inbox.front().source, now_ns);
  }
}

// A thread gets a few send calls in each step.
template <typename Machine>
void run_sending_thread(Thread& thread, Machine& machine, std::int64_t now_ns) {
  drain(thread, machine, now_ns);
  for (int count = 0; count < 4 && machine.poll(now_ns);) ++count;
}

}  // namespace

class Host::Provider final : public SegmentProvider {
 public:
  Provider(const Host& host, std::function<void()> on_new_segment)
      : host_(host), on_new_segment_(std::move(on_new_segment)) {}

  std::optional<SegmentView> find_new_segment() override {
    if (!host_.segment_ || host_.segment_ == mapped_) return std::nullopt;
    mapped_ = host_.segment_;
    on_new_segment_();
    return SegmentView(get_bytes(*mapped_));
  }

 private:
  const Host& host_;
  std::function<void()> on_new_segment_;
  std::shared_ptr<SegmentMemory> mapped_;
};

Host::Host(const ClusterConfig& config, std::uint32_t index, Network& network, Random& random,
           std::uint64_t first_sequence)
    : config_(config),
      index_(index),
      random_(random),
      first_sequence_(first_sequence),
      writer_socket_(network, index, Port::kWriter),
      sender_socket_(network, index, Port::kSender),
      server_socket_(network, index, Port::kRecovery) {
  reset_clock();
}

std::unique_ptr<SegmentProvider> Host::make_provider(std::function<void()> on_new_segment) const {
  return std::make_unique<Provider>(*this, std::move(on_new_segment));
}

Epoch Host::get_active_epoch() const {
  return writer_ && publisher_ && publisher_->is_active() ? writer_->get_state().epoch : Epoch{};
}

void Host::deliver(Packet packet) {
  if (server_ && (packet.port == Port::kRecovery || packet.port == Port::kRepair)) enqueue(server_thread, packet);
  if (sender_ && packet.port == Port::kSender) enqueue(sender_thread, packet);
  const bool is_in_groups = get_active_epoch() == Epoch{};
  if (writer_ && (packet.port == Port::kWriter || (is_in_groups && packet.port < Port::kWriter))) {
    enqueue(writer_thread, std::move(packet));
  }
}

void Host::deliver_feed(const FeedMessage& message) {
  if (!publisher_ || feed_queue_.size() >= kFeedQueueCapacity) return;
  feed_queue_.push_back({message, {message.updates.begin(), message.updates.end()}});
}

void Host::start_writer(std::int64_t now_ns) {
  if (!segment_) {
    const SegmentGeometry geometry{.max_instruments = config_.max_instruments,
                                   .stream_id = get_stream_id(config_.stream),
                                   .ring_slots = config_.hosts[index_].ring_slots,
                                   .max_age_ns = config_.max_age_ns};
    segment_ = std::make_shared<SegmentMemory>(get_segment_size(geometry) / sizeof(Page) + 1);
    initialize_segment(get_bytes(*segment_), geometry);
  }
  SegmentWriter& writer = writer_.emplace(get_bytes(*segment_));
  if (!config_.hosts[index_].is_publisher) {
    receiver_ = std::make_unique<Receiver>(make_context(writer_socket_), writer);
    return;
  }
  const auto get_wall_time_ms = [this] {
    return static_cast<std::uint64_t>(wall_offset_ms + true_ns_ / kMillisecondNs);
  };
  publisher_ = std::make_unique<PublisherCore>(make_context(writer_socket_), writer,
                                               PublisherCore::Options{get_wall_time_ms, first_sequence_}, now_ns);
  sender_ = std::make_unique<Sender>(make_context(sender_socket_), writer);
}

void Host::step(std::int64_t true_ns) {
  true_ns_ = true_ns;
  const std::int64_t now_ns = get_local_time_ns(true_ns);
  if (!writer_ && true_ns >= writer_start_ns_) start_writer(now_ns);
  if (!server_ && config_.hosts[index_].is_recovery && true_ns >= server_start_ns_) {
    server_provider_ = make_provider();
    server_ = std::make_unique<RecoveryServer>(make_context(server_socket_), *server_provider_);
  }
  if (true_ns >= writer_thread.paused_until_ns) {
    if (publisher_) step_publisher(now_ns);
    if (receiver_) {
      drain(writer_thread, *receiver_, now_ns);
      receiver_->on_live_socket_drained(now_ns);
      receiver_->poll(now_ns);
    }
  }
  if (sender_ && true_ns >= sender_thread.paused_until_ns) run_sending_thread(sender_thread, *sender_, now_ns);
  if (server_ && true_ns >= server_thread.paused_until_ns) run_sending_thread(server_thread, *server_, now_ns);
}

void Host::step_publisher(std::int64_t now_ns) {
  // The feed comes first, so that a resumed publisher publishes its backlog before it hears that it was replaced.
  for (; !feed_queue_.empty() && !publisher_->is_listening(now_ns); feed_queue_.pop_front()) {
    FeedMessage message = feed_queue_.front().message;
    message.updates = feed_queue_.front().updates;
    if (stamps_dequeue_time) message.arrival_time_ns = now_ns;
    if (publisher_->publish(message, now_ns) != PublishResult::kAccepted) throw std::runtime_error("publish refused");
    note_epoch();
  }
  drain(writer_thread, *publisher_, now_ns);
  publisher_->on_live_socket_drained(now_ns);
  publisher_->poll(now_ns);
  note_epoch();
}

void Host::note_epoch() {
  const Epoch epoch = get_active_epoch();
  if (std::exchange(last_active_epoch_, epoch) != epoch && epoch != Epoch{}) started_epochs_.push_back(epoch);
}

void Host::crash_writer(std::int64_t restart_ns) {
  sender_.reset();
  publisher_.reset();
  receiver_.reset();
  writer_.reset();
  writer_thread = {};
  sender_thread = {};
  feed_queue_.clear();
  writer_start_ns_ = restart_ns;
}

void Host::crash_server(std::int64_t restart_ns) {
  server_.reset();
  server_thread = {};
  server_start_ns_ = restart_ns;
}

void Host::save_segment() { saved_segment_ = segment_ ? std::make_shared<SegmentMemory>(*segment_) : nullptr; }

void Host::restore_saved_segment() { segment_ = std::move(saved_segment_); }

}  // namespace furlong::simulation
