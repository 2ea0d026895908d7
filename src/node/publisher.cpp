#include "furlong/publisher.hpp"

#include <unistd.h>

#include <tuple>

#include "config/config.hpp"
#include "node/publisher_node.hpp"

namespace furlong {

class Publisher::Implementation : public PublisherNode {
 public:
  using PublisherNode::PublisherNode;
  Implementation(const Implementation&) = delete;
  Implementation& operator=(const Implementation&) = delete;
  ~Implementation() {
    if (!is_sequenced_) return;
    static_cast<void>(admit_call(get_time_ns(), 0, [](FeedAdmission& admission, std::int64_t now_ns) {
      admission.publish_held_jump(now_ns);
      return PublishResult::kAccepted;
    }));
  }

  template <auto Admit, typename Call>
  PublishResult publish_sequenced(const Call& call, std::int64_t arrival_time_ns, std::size_t update_count) noexcept {
    // A negative start would pass as a private session.
    if (call.session_start_ns < 0) [[unlikely]]
      return PublishResult::kInvalidSessionStart;
    is_sequenced_ = true;
    return admit_call(arrival_time_ns, update_count,
                      [&](FeedAdmission& admission, std::int64_t now_ns) { return (admission.*Admit)(call, now_ns); });
  }

  // Refused updates take their sequences too, which makes them a feed gap.
  PublishResult publish_unsequenced(std::span<const Update> updates, std::int64_t arrival_time_ns) noexcept {
    if (is_sequenced_) [[unlikely]] {
      if (!updates.empty()) publish_feed_gap();
      poll();
      return PublishResult::kInvalidSequence;
    }
    const std::uint64_t first_sequence = std::exchange(next_sequence_, next_sequence_ + updates.size());
    return publish_batch({private_session_, first_sequence, kNoFeedTime, arrival_time_ns, updates});
  }

  void publish_feed_gap() noexcept {
    // Before the first update the feed may still prove to be sequenced, and a private session would outrank it.
    if (!is_sequenced_ && next_sequence_ != 1) {
      constexpr std::int64_t kEarliestTimeNs = -kMaxTimeNs / 2;  // A later one would vouch for the handler's backlog.
      static_cast<void>(publish_batch({private_session_, ++next_sequence_, kNoFeedTime, kEarliestTimeNs}));
      return;
    }
    static_cast<void>(admit_call(get_time_ns(), 0, [](FeedAdmission& admission, std::int64_t now_ns) {
      admission.report_loss(now_ns);
      return PublishResult::kAccepted;
    }));
  }

  [[nodiscard]] bool is_in_forked_child() const noexcept { return getpid() != process_id_; }

 private:
  pid_t process_id_ = getpid();
  std::int64_t private_session_ = make_private_session(generate_random_seed());
  std::uint64_t next_sequence_ = 1;
  bool is_sequenced_ = false;
};

Publisher::Publisher(const PublisherOptions& options) {
  const ClusterConfig config = load_config(options.config_path).cluster;
  implementation_ = std::make_unique<Implementation>(config, find_publisher_host(config, options.host),
                                                     PublisherNode::Options{options.notifies_supervisor});
}

Publisher::Publisher(const ClusterConfig& config, const std::string& host)
    : implementation_(
          std::make_unique<Implementation>(config, find_publisher_host(config, host), PublisherNode::Options{})) {}

Publisher::Publisher(Publisher&&) noexcept = default;

Publisher& Publisher::operator=(Publisher&& other) noexcept {
  Publisher previous(std::move(other));
  implementation_.swap(previous.implementation_);
  return *this;
}

// A child of fork has neither the threads nor the mappings that the destructors use.
Publisher::~Publisher() {
  if (implementation_ && implementation_->is_in_forked_child()) std::ignore = implementation_.release();
}

PublishResult Publisher::publish_message(const FeedMessage& message) noexcept {
  return implementation_->publish_sequenced<&FeedAdmission::admit_message>(message, message.arrival_time_ns,
                                                                           message.updates.size());
}

PublishResult Publisher::publish_batch(const FeedBatch& batch) noexcept {
  return implementation_->publish_sequenced<&FeedAdmission::admit_batch>(batch, batch.arrival_time_ns,
                                                                         batch.updates.size());
}

PublishResult Publisher::publish_heartbeat(const FeedHeartbeat& heartbeat) noexcept {
  return implementation_->publish_sequenced<&FeedAdmission::admit_heartbeat>(heartbeat, heartbeat.arrival_time_ns, 0);
}

PublishResult Publisher::publish_restatement(const FeedRestatement& restatement) noexcept {
  return implementation_->publish_sequenced<&FeedAdmission::admit_restatement>(restatement, get_time_ns(),
                                                                               restatement.updates.size());
}

PublishResult Publisher::publish(std::span<const Update> updates, std::int64_t arrival_time_ns) noexcept {
  return implementation_->publish_unsequenced(updates, arrival_time_ns);
}

void Publisher::publish_heartbeat(std::int64_t arrival_time_ns) noexcept {
  static_cast<void>(implementation_->publish_unsequenced({}, arrival_time_ns));
}

void Publisher::publish_feed_gap() noexcept { implementation_->publish_feed_gap(); }

bool Publisher::poll() noexcept { return implementation_->poll(); }

void Publisher::request_handover() noexcept { implementation_->request_handover(); }

void Publisher::request_reload() noexcept { ReloadListener::request_reload(); }

bool Publisher::is_active() const noexcept { return implementation_->is_active(); }

bool Publisher::is_ready() const noexcept { return implementation_->is_ready(); }

std::string_view Publisher::describe_readiness() const noexcept {
  return furlong::describe_readiness(implementation_->get_readiness());
}

Epoch Publisher::get_epoch() const noexcept { return implementation_->read_position().epoch; }

std::uint64_t Publisher::get_sequence() const noexcept { return implementation_->read_position().next_sequence - 1; }

FeedPosition Publisher::get_feed_position() const noexcept {
  return implementation_->read_position().get_feed_position();
}

bool Publisher::is_segment_removed() const noexcept { return implementation_->is_segment_removed(); }

Counters& Publisher::get_counters() noexcept { return implementation_->get_host().get_context().counters; }

}  // namespace furlong
