#include "simulation/host.hpp"

#include <fmt/format.h>

#include <stdexcept>

#include "protocol/streams/receiver_task.hpp"

#include "os/thread_exit_signal.hpp"
#include "protocol/peer_server.hpp"
#include "protocol/sites/host_view.hpp"

namespace furlong::simulation {
namespace {

// Passes in one step. A writer can drain full queues, and a sending thread gets a few send calls.
constexpr int kMaxWriterPassCount = 64;
constexpr int kMaxSendingPassCount = 4;
constexpr std::size_t kMirrorSocketCapacity = 400;

std::span<std::byte> get_bytes(SegmentMemory& memory) { return std::as_writable_bytes(std::span(memory)); }

// Calls wait() if the loop becomes idle.
template <typename Poll, typename Wait>
void run_loop(const Thread& thread, int max_pass_count, Poll poll, Wait wait) {
  const auto run_pass = [&] { return poll() || (wait(), false); };
  if (thread.shared_ports) return thread.shared_ports->run_rounds(max_pass_count, run_pass);
  for (int count = 0; count < max_pass_count && run_pass();) ++count;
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
  if (HostViews::is_needed(config)) views_ = std::make_unique<HostViews>(config, index, network, *this, *counters_);
}

std::unique_ptr<SegmentProvider> Host::make_provider(std::function<void()> on_new_segment) const {
  return std::make_unique<Provider>(*this, std::move(on_new_segment));
}

Epoch Host::get_active_epoch() const {
  return writer_ && publisher_ && publisher_->is_active() ? writer_->get_state().epoch : Epoch{};
}

void Host::deliver(const Packet& packet) {
  const auto deliver_to = [&](const Thread& thread, Port port, Channel channel) {
    if (!thread.transport || packet.port != (views_ ? views_->convert_port(port, thread.control_port) : port)) return;
    thread.transport->deliver(channel,
                              thread.shared_ports ? thread.shared_ports->add_other_datagrams(channel, packet) : packet);
  };
  if (views_) views_->deliver(packet);
  if (!mirror_racer_ || packet.live_path_index == 0) {
    deliver_to(writer_thread, Port::kLive, Channel::kLive);
  } else if (get_active_epoch() == Epoch{} && mirror_packets_.size() < kMirrorSocketCapacity) {
    mirror_packets_.push_back(packet);
  }
  if (packet.is_multicast) deliver_to(writer_thread, Port::kRepair, Channel::kRepair);
  deliver_to(writer_thread, Port::kWriter, Channel::kControl);
  deliver_to(sender_thread, forwarder_ ? Port::kRelay : Port::kSender, Channel::kControl);
  if (packet.is_multicast) deliver_to(server_thread, Port::kRepair, Channel::kRepair);
  deliver_to(server_thread, Port::kRecovery, Channel::kControl);
}

HostContext Host::start_thread(Thread& thread, Port control_port) {
  thread.control_port = control_port;
  thread.transport = std::make_unique<SimulatedTransport>(
      network_, *this, index_, views_ ? views_->convert_port(control_port, control_port) : control_port);
  if (shares_ports && (control_port == Port::kRecovery || !config_.hosts[index_].is_publisher))
    thread.shared_ports = std::make_unique<SharedPorts>(config_, *thread.transport, *this, control_port);
  const ClusterConfig& view = get_view(control_port);
  return {view, find_host_index(view, config_.hosts[index_].address), thread.get_transport(), *counters_,
          random_.draw_word()};
}

FeedAdmission& Host::acquire_admission() {
  if (publisher_->is_active()) publisher_->stop_race();
  return publisher_->get_admission();
}

void Host::publish(const FeedBatch& batch) {
  record_report_sequence(batch.first_sequence);
  if (publisher_->is_active() && publisher_->race_batch(batch, read_time_ns()))
    return finish_call(PublishResult::kAccepted);
  const PublishResult result = publisher_->get_admission().admit_batch(batch, read_time_ns());
  publisher_->start_race();
  finish_call(result);
}

void Host::race_feed(const FeedBatch& batch) {
  static_cast<void>(race_feed_batch(*racing_writer_, Racer::kHelper, config_, batch, read_time_ns()));
}

void Host::publish(const FeedMessage& message) {
  record_report_sequence(message.sequence);
  finish_call(acquire_admission().admit_message(message, read_time_ns()));
}

void Host::publish(const FeedHeartbeat& heartbeat) {
  record_report_sequence(heartbeat.next_sequence);
  finish_call(acquire_admission().admit_heartbeat(heartbeat, read_time_ns()));
}

PublishResult Host::publish(const FeedSnapshot& snapshot) {
  record_report_sequence(snapshot.next_sequence);
  const PublishResult result = acquire_admission().admit_snapshot(snapshot, read_time_ns());
  finish_call(PublishResult::kAccepted);
  return result;
}

// A report before the first sequenced call counts at the sequence of that call.
void Host::record_report_sequence(std::uint64_t sequence) {
  if (!has_pending_report_ || reported_loss_sequences == nullptr) return;
  reported_loss_sequences->insert(sequence);
}

void Host::report_feed_loss() {
  has_pending_report_ = true;
  record_report_sequence(acquire_admission().get_position().next_sequence);
  acquire_admission().report_loss(read_time_ns());
  finish_call(PublishResult::kAccepted);
}

void Host::reset_feed() { start_generation(&PublisherCore::reset_feed); }

void Host::start_generation(void (PublisherCore::*start)(std::int64_t) noexcept) {
  (*publisher_.*start)(read_time_ns());
  started_generations_.push_back(publisher_->get_admission().get_version().generation);
  observe_segment();
}

void Host::finish_call(PublishResult result) {
  has_pending_report_ = has_pending_report_ && publisher_->get_admission().get_position().session_id == 0;
  if (result == PublishResult::kInvalidSequence) throw std::runtime_error("a publishing call refused a valid sequence");
  observe_segment();
  publisher_loop_->on_feed_message(read_time_ns());
  observe_segment();
}

void Host::start_writer(std::int64_t now_ns) {
  if (!segment_) {
    const SegmentGeometry geometry{.max_instruments = config_.max_instruments,
                                   .stream_id = get_stream_id(config_.stream),
                                   .ring_slots = config_.hosts[index_].ring_slots,
                                   .max_age_ns = config_.max_age_ns,
                                   .user_kind_count = config_.user_kind_count,
                                   .book_depth = config_.book_depth};
    segment_ = std::make_shared<SegmentMemory>(get_segment_size(geometry) / sizeof(Page) + 1);
    initialize_segment(get_bytes(*segment_), geometry);
  }
  const bool has_stopped = (SegmentView(get_bytes(*segment_)).read_last_state().flags & kStoppedFlag) != 0;
  needs_generation_ = is_replay && has_stopped;
  SegmentWriter& writer = writer_.emplace(get_bytes(*segment_));
  ++process_count_;
  last_segment_state_ = writer.get_state();
  checked_segment_version_ = writer.get_state().get_version();
  checked_admission_ = {};
  if (has_mirror_thread() && (config_.hosts[index_].is_publisher || !shares_ports)) {
    racing_writer_ = std::make_unique<RacingWriter>(writer, *counters_);
    mirror_racer_ = std::make_unique<MirrorRacer>(config_, index_, *racing_writer_);
  }
  if (!config_.hosts[index_].is_publisher) {
    const HostContext context = start_thread(writer_thread, Port::kWriter);
    receiver_ = std::make_unique<Receiver>(context, writer, racing_writer_.get());
    if (views_) views_->start_writer(context, receiver_.get(), writer);
    receiver_loop_ = std::make_unique<ReceiverLoop<Receiver>>(make_loop_context(writer_thread), *receiver_, *receiver_);
    if (context.config.transport == TransportKind::kUnicast && !context.config.is_link())
      forwarder_ = std::make_unique<Forwarder>(start_thread(sender_thread, Port::kRelay));
    return;
  }
  const PublisherCore::Options options{.get_time_ns = [this] { return read_time_ns(); },
                                       .get_wall_time_ns = [this] { return get_wall_time_ns(); },
                                       .first_sequence = first_sequence_,
                                       .is_feed_shared = is_feed_shared,
                                       .is_replay = is_replay,
                                       .race = racing_writer_.get()};
  const HostContext writer_context = start_thread(writer_thread, Port::kWriter);
  publisher_ = std::make_unique<PublisherCore>(writer_context, writer, options, now_ns);
  if (views_) views_->start_writer(writer_context, nullptr, writer);
  writer_thread.transport->before_receive = [this] { observe_epoch(); };
  const HostContext context = start_thread(sender_thread, Port::kSender);
  race_ = config_.mirror_group != 0 ? std::make_unique<PathRace>() : nullptr;
  sender_ = std::make_unique<Sender>(context, writer, 0, race_.get());
  if (race_) mirror_sender_ = std::make_unique<Sender>(context, writer, 1, race_.get());
  publisher_loop_ = std::make_unique<PublisherLoop>(make_loop_context(writer_thread), *publisher_);
  sender_loop_ = std::make_unique<SenderLoop>(make_loop_context(sender_thread), *sender_,
                                              has_mirror_thread() ? nullptr : mirror_sender_.get());
}

void Host::step(std::int64_t true_ns) {
  true_ns_ = true_ns;
  const std::int64_t now_ns = get_local_time_ns(true_ns);
  if (!writer_ && true_ns >= writer_start_ns_) start_writer(now_ns);
  if (views_) views_->update_hosts();
  if (!server_ && has_server(get_view(Port::kRecovery), config_.hosts[index_]) && true_ns >= server_start_ns_) {
    server_provider_ = make_provider();
    const HostContext context = start_thread(server_thread, Port::kRecovery);
    server_ = std::make_unique<RecoveryServer>(context, *server_provider_);
    if (views_) views_->start_server(context);
    server_loop_ = std::make_unique<RecoveryLoop>(make_loop_context(server_thread), *server_);
  }
  // Either racer can be first.
  const bool is_helper_first = mirror_racer_ && random_.draw_percent(50);
  if (is_helper_first) step_mirror_racer(now_ns);
  if (true_ns >= writer_thread.paused_until_ns) {
    if (publisher_) step_publisher(now_ns);
    if (receiver_)
      run_loop(
          writer_thread, kMaxWriterPassCount, [&] { return receiver_loop_->poll(); },
          [&] {
            if (shares_ports)
              writer_thread.get_transport().wait_for_datagram(get_idle_timeout_ns(*receiver_, config_, now_ns));
          });
    if (receiver_) check_invariants();
  }
  if (mirror_racer_ && !is_helper_first) step_mirror_racer(now_ns);
  if (views_ && true_ns >= sender_thread.paused_until_ns) views_->step_gateway();
  if (forwarder_ && true_ns >= sender_thread.paused_until_ns)
    run_loop(
        sender_thread, 1, [&] { return poll_forwarder(make_loop_context(sender_thread), *forwarder_); }, [] {});
  if (sender_ && true_ns >= sender_thread.paused_until_ns)
    run_loop(
        sender_thread, kMaxSendingPassCount, [&] { return sender_loop_->poll(); }, [] {});
  if (mirror_sender_ && has_mirror_thread() && true_ns >= mirror_paused_until_ns) {
    for (int count = 0; count < kMaxSendingPassCount && mirror_sender_->poll(now_ns);) ++count;
  }
  if (server_ && true_ns >= server_thread.paused_until_ns && !server_thread.transport->is_waiting()) {
    run_loop(
        server_thread, kMaxSendingPassCount, [&] { return server_loop_->poll(); },
        [&] { server_loop_->wait_for_work(); });
  }
}

void Host::step_mirror_racer(std::int64_t now_ns) {
  for (; true_ns_ >= mirror_paused_until_ns && !mirror_packets_.empty(); mirror_packets_.pop_front()) {
    const Packet& packet = mirror_packets_.front();
    mirror_racer_->on_datagrams(packet.get_batch(), packet.source, now_ns);
    writer_thread.transport->deliver(Channel::kLive, packet);
  }
}

void Host::step_publisher(std::int64_t now_ns) {
  if (requests_handovers && random_.draw_percent(1)) publisher_->request_handover(now_ns);
  for (int count = 0; count < kMaxWriterPassCount && publisher_loop_->poll(); ++count) observe_segment();
  if (!publisher_->is_listening(now_ns) && std::exchange(needs_generation_, false))
    start_generation(&PublisherCore::start_generation);
  observe_segment();
}

// One pass can continue an epoch, and then install another state.
void Host::observe_ended_continuations(StreamState last_state) {
  const std::uint64_t end_position = get_stream_state().install_ring_position;
  Record record;
  for (std::uint64_t position = last_state.ring_position; writer_ && position < end_position; ++position) {
    if (writer_->poll_record(position, record) != SlotStatus::kValid || record.update.kind != kEpochRecord ||
        record.update.payload_words[2] != static_cast<std::uint64_t>(kMaxTimeNs))
      continue;
    last_state.epoch_start = {};
    last_state.epoch_start.continuations[0] = {last_state.epoch, record.sequence};
    last_state.epoch = {record.update.payload_words[0], record.update.payload_words[1]};
    last_state.next_sequence = record.sequence;
    started_epochs_.push_back(last_state);
  }
}

void Host::observe_epoch() {
  const StreamState& state = get_stream_state();
  // One pass can both start an epoch and end it, which leaves the publisher's own clock bound in the segment.
  const Epoch last_epoch = last_segment_state_.epoch;
  if (last_epoch != state.epoch) observe_ended_continuations(last_segment_state_);
  last_segment_state_ = state;
  if (last_epoch == state.epoch || state.clock_bound.valid_until_ns != kMaxTimeNs) return;
  // One call can also start an epoch and continue it in a higher generation.
  const Epoch& previous_epoch = state.epoch_start.continuations[0].previous_epoch;
  if (previous_epoch != last_epoch && previous_epoch.incarnation == state.epoch.incarnation) {
    StreamState& previous = started_epochs_.emplace_back(state);
    previous.epoch = previous_epoch;
    previous.epoch_start = {};
    Record record;
    for (std::uint64_t position = state.install_ring_position; position < state.ring_position; ++position) {
      if (writer_ && writer_->poll_record(position, record) == SlotStatus::kValid &&
          record.update.kind == kEpochRecord && record.update.payload_words[0] == previous_epoch.counter)
        previous.epoch_start.continuations[0] = {last_epoch, record.sequence};
    }
  }
  started_epochs_.push_back(state);
}

void Host::observe_segment() {
  observe_epoch();
  check_invariants();
}

// Those of PublisherCore and FeedAdmission, and the order of a segment's states.
void Host::check_invariants() {
  const auto require = [&](bool condition, std::string_view violation) {
    if (!condition) throw std::runtime_error(fmt::format("invariant: {}: host={}", violation, index_));
  };
  const StateVersion segment_version = get_stream_state().get_version();
  require(!segment_version.lacks_loss_of(checked_segment_version_), "the segment's stated loss decreased");
  require(segment_version.may_replace(std::exchange(checked_segment_version_, segment_version)),
          "the segment's version decreased");
  if (!publisher_) return;
  const std::string_view violation = publisher_->find_broken_invariant();
  require(violation.empty(), violation);
  const FeedAdmission& admission = publisher_->get_admission();
  const StateVersion version = admission.get_version();
  const auto [reset_count, last_version] = std::exchange(checked_admission_, {admission.get_reset_count(), version});
  const bool is_later = !is_earlier(version.position, last_version.position) ||
                        (admission.has_conflict() && version.position.session_id > last_version.position.session_id);
  require(reset_count == admission.get_reset_count() ? is_later : version.generation > last_version.generation,
          "the admitted position decreased without a new generation");
}

void Host::stop_writer(std::int64_t restart_ns) {
  if (racing_writer_) racing_writer_->stop_race();
  if (writer_) writer_->stop();
  crash_writer(restart_ns);
}

void Host::crash_writer(std::int64_t restart_ns) {
  // A crash adopts nothing, unlike the destructor.
  const SegmentMemory crashed_segment = racing_writer_ ? *segment_ : SegmentMemory{};
  if (racing_writer_) racing_writer_->stop_race();
  const bool is_exit_signaled = signals_exit && publisher_;
  last_position_ = get_position();
  if (views_) views_->crash_writer();
  sender_loop_.reset();
  publisher_loop_.reset();
  receiver_loop_.reset();
  sender_.reset();
  mirror_sender_.reset();
  forwarder_.reset();
  publisher_.reset();
  receiver_.reset();
  mirror_racer_.reset();
  mirror_packets_.clear();
  racing_writer_.reset();
  writer_.reset();
  if (!crashed_segment.empty()) std::ranges::copy(crashed_segment, segment_->begin());
  if (is_exit_signaled) SegmentView(get_bytes(*segment_)).get_publisher_exit_word() = ThreadExitSignal::kExited;
  writer_thread = {};
  sender_thread = {};
  mirror_paused_until_ns = 0;
  writer_start_ns_ = restart_ns;
}

void Host::crash_server(std::int64_t restart_ns) {
  server_loop_.reset();
  server_.reset();
  if (views_) views_->crash_server();
  server_thread = {};
  server_start_ns_ = restart_ns;
}

void Host::save_segment() { saved_segment_ = segment_ ? std::make_shared<SegmentMemory>(*segment_) : nullptr; }

void Host::wipe_segment() {
  segment_.reset();
  last_position_ = {};
}

void Host::restore_saved_segment() {
  wipe_segment();
  segment_ = std::move(saved_segment_);
}

}  // namespace furlong::simulation
