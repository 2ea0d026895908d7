#include "simulation/host.hpp"

#include <stdexcept>

namespace furlong::simulation {
namespace {

// Passes in one step. A writer can drain full queues, and a sending thread gets a few send calls.
constexpr int kMaxWriterPassCount = 64;
constexpr int kMaxSendingPassCount = 4;
constexpr std::size_t kFeedQueueCapacity = 1500;

std::span<std::byte> get_bytes(SegmentMemory& memory) { return std::as_writable_bytes(std::span(memory)); }

// Returns whether the loop became idle.
template <typename Loop>
bool run_passes(Loop& loop, int max_pass_count) {
  for (int count = 0; count < max_pass_count; ++count) {
    if (!loop.poll()) return true;
  }
  return false;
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
    : config_(config), index_(index), network_(network), random_(random), first_sequence_(first_sequence) {
  reset_clock();
}

std::unique_ptr<SegmentProvider> Host::make_provider(std::function<void()> on_new_segment) const {
  return std::make_unique<Provider>(*this, std::move(on_new_segment));
}

Epoch Host::get_active_epoch() const {
  return writer_ && publisher_ && publisher_->is_active() ? writer_->get_state().epoch : Epoch{};
}

void Host::deliver(const Packet& packet) {
  const auto deliver_to = [&](const Thread& thread, Port port, Channel channel) {
    if (thread.transport && packet.port == port) thread.transport->deliver(channel, packet);
  };
  deliver_to(writer_thread, Port::kLive, Channel::kLive);
  deliver_to(writer_thread, Port::kRepair, Channel::kRepair);
  deliver_to(writer_thread, Port::kWriter, Channel::kControl);
  deliver_to(sender_thread, Port::kSender, Channel::kControl);
  deliver_to(server_thread, Port::kRepair, Channel::kRepair);
  deliver_to(server_thread, Port::kRecovery, Channel::kControl);
}

HostContext Host::start_thread(Thread& thread, Port control_port) {
  thread.transport = std::make_unique<SimulatedTransport>(network_, *this, index_, control_port);
  return {config_, index_, *thread.transport, *counters_, random_.draw_word()};
}

void Host::deliver_feed(const FeedBatch& message) {
  if (!publisher_ || feed_queue_.size() >= kFeedQueueCapacity) return;
  feed_queue_.push_back({message, {message.updates.begin(), message.updates.end()}});
}

void Host::start_writer(std::int64_t now_ns) {
  if (!segment_) {
    const SegmentGeometry geometry{.max_instruments = config_.max_instruments,
                                   .stream_id = get_stream_id(config_.stream),
                                   .ring_slots = config_.hosts[index_].ring_slots,
                                   .max_age_ns = config_.max_age_ns,
                                   .user_kind_count = config_.user_kind_count};
    segment_ = std::make_shared<SegmentMemory>(get_segment_size(geometry) / sizeof(Page) + 1);
    initialize_segment(get_bytes(*segment_), geometry);
  }
  SegmentWriter& writer = writer_.emplace(get_bytes(*segment_));
  if (!config_.hosts[index_].is_publisher) {
    receiver_ = std::make_unique<Receiver>(start_thread(writer_thread, Port::kWriter), writer);
    receiver_loop_ = std::make_unique<ReceiverLoop<Receiver>>(make_loop_context(writer_thread), *receiver_, *receiver_);
    return;
  }
  const auto get_wall_time_ms = [this] {
    return static_cast<std::uint64_t>(wall_offset_ms + true_ns_ / kMillisecondNs);
  };
  publisher_ = std::make_unique<PublisherCore>(start_thread(writer_thread, Port::kWriter), writer,
                                               PublisherCore::Options{get_wall_time_ms, first_sequence_}, now_ns);
  sender_ = std::make_unique<Sender>(start_thread(sender_thread, Port::kSender), writer);
  publisher_loop_ = std::make_unique<PublisherLoop>(make_loop_context(writer_thread), *publisher_);
  sender_loop_ = std::make_unique<SenderLoop>(make_loop_context(sender_thread), *sender_);
}

void Host::step(std::int64_t true_ns) {
  true_ns_ = true_ns;
  const std::int64_t now_ns = get_local_time_ns(true_ns);
  if (!writer_ && true_ns >= writer_start_ns_) start_writer(now_ns);
  if (!server_ && config_.hosts[index_].is_recovery && true_ns >= server_start_ns_) {
    server_provider_ = make_provider();
    server_ = std::make_unique<RecoveryServer>(start_thread(server_thread, Port::kRecovery), *server_provider_);
    server_loop_ = std::make_unique<RecoveryLoop>(make_loop_context(server_thread), *server_);
  }
  if (true_ns >= writer_thread.paused_until_ns) {
    if (publisher_) step_publisher(now_ns);
    if (receiver_) run_passes(*receiver_loop_, kMaxWriterPassCount);
  }
  if (sender_ && true_ns >= sender_thread.paused_until_ns) run_passes(*sender_loop_, kMaxSendingPassCount);
  if (server_ && true_ns >= server_thread.paused_until_ns && !server_thread.transport->is_waiting() &&
      run_passes(*server_loop_, kMaxSendingPassCount)) {
    server_loop_->wait_for_work();
  }
}

void Host::step_publisher(std::int64_t now_ns) {
  if (requests_handovers && random_.draw_percent(1)) publisher_->request_handover(now_ns);
  for (; !feed_queue_.empty() && !publisher_->is_listening(now_ns); feed_queue_.pop_front()) {
    FeedBatch message = feed_queue_.front().message;
    message.updates = feed_queue_.front().updates;
    if (stamps_dequeue_time) message.arrival_time_ns = now_ns;
    const PublishResult result = publisher_->publish(message, now_ns);
    if (result == PublishResult::kInvalidSequence || result == PublishResult::kInvalidArrivalTime) {
      throw std::runtime_error("publish refused a valid first_sequence and arrival_time_ns");
    }
    note_epoch();
    publisher_loop_->on_feed_message(now_ns);
    note_epoch();
  }
  for (int count = 0; count < kMaxWriterPassCount && publisher_loop_->poll(); ++count) note_epoch();
  note_epoch();
}

void Host::note_epoch() {
  const Epoch epoch = get_active_epoch();
  if (std::exchange(last_active_epoch_, epoch) != epoch && epoch != Epoch{}) {
    started_epochs_.push_back(writer_->get_state());
  }
}

void Host::stop_writer(std::int64_t restart_ns) {
  if (writer_) writer_->stop();
  crash_writer(restart_ns);
}

void Host::crash_writer(std::int64_t restart_ns) {
  sender_loop_.reset();
  publisher_loop_.reset();
  receiver_loop_.reset();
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
  server_loop_.reset();
  server_.reset();
  server_thread = {};
  server_start_ns_ = restart_ns;
}

void Host::save_segment() { saved_segment_ = segment_ ? std::make_shared<SegmentMemory>(*segment_) : nullptr; }

void Host::restore_saved_segment() { segment_ = std::move(saved_segment_); }

}  // namespace furlong::simulation
