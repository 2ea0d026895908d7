#include "furlong/publisher.hpp"

#include <unistd.h>

#include <tuple>

#include "config/config.hpp"
#include "node/event_end_policy.hpp"
#include "node/publisher_node.hpp"
#include "os/logger.hpp"

namespace furlong {
namespace {

const HostConfig& find_handler_host(const ClusterConfig& config, const std::string& name) {
  const HostConfig& host = find_publisher_host(config, name);
  if (config.feed_clock != FeedClock::kProbed) return host;
  throw ConfigError(
      config.path +
      R"(: a linked feed handler cannot probe its source's clock, so the [feed] table needs either max_clock_error, )"
      R"(the most by which that clock can be ahead of this host's, or age_from = "arrival", which hides upstream delays; )"
      "see docs/publishing.md");
}

}  // namespace

class Publisher::Implementation : public PublisherNode {
 public:
  using PublisherNode::PublisherNode;
  Implementation(const Implementation&) = delete;
  Implementation& operator=(const Implementation&) = delete;
  ~Implementation() {
    if (!is_sequenced_) return;
    static_cast<void>(admit_call([](FeedAdmission& admission, std::int64_t now_ns) {
      admission.publish_held_jump(now_ns);
      return PublishResult::kAccepted;
    }));
  }

  void set_event_ends(EventEnds event_ends) { event_end_policy_.set_event_ends(event_ends); }

  PublishResult publish_sequenced(const FeedCall& call) noexcept {
    if (!enter_sequenced(call.batch.session_start_ns)) return PublishResult::kInvalidSessionStart;
    if (event_end_policy_.is_flagged()) [[likely]]
      return publish_call(call);
    return event_end_policy_.publish_updates(call.batch.updates, call.is_one_message, [&](auto updates) {
      FeedBatch batch = call.batch;
      batch.updates = updates;
      return publish_call({batch, call.is_one_message});
    });
  }

  PublishResult load_snapshot(const FeedSnapshot& snapshot) noexcept {
    if (!enter_sequenced(snapshot.session_start_ns)) return PublishResult::kInvalidSessionStart;
    return admit_call(
        [&](FeedAdmission& admission, std::int64_t now_ns) { return admission.admit_snapshot(snapshot, now_ns); });
  }

  PublishResult publish_unsequenced(std::span<const Update> updates, std::int64_t arrival_time_ns,
                                    std::int64_t feed_time_ns) noexcept {
    if (is_sequenced_) [[unlikely]] {
      if (!updates.empty()) publish_feed_gap();
      poll();
      return PublishResult::kInvalidSequence;
    }
    const PublishResult result = event_end_policy_.publish_updates(updates, false, [&](auto batch) {
      const auto admission_result =
          publish_call({{private_session_, next_sequence_, feed_time_ns, arrival_time_ns, batch}});
      // After the other results, nothing was published.
      if (admission_result < PublishResult::kInvalidSequence) next_sequence_ += batch.size();
      return admission_result;
    });
    // These follow from the cluster file, so they refuse every call.
    const bool is_misconfigured = result == PublishResult::kUnorderedFeed || result == PublishResult::kInvalidFeedTime;
    if (is_misconfigured && !std::exchange(is_refusal_logged_, true)) [[unlikely]]
      get_logger()->error("nothing is published: {}", describe_result(result));
    return result;
  }

  void publish_feed_gap() noexcept {
    static_cast<void>(admit_call([](FeedAdmission& admission, std::int64_t now_ns) {
      admission.report_loss(now_ns);
      return PublishResult::kAccepted;
    }));
  }

  [[nodiscard]] bool is_in_forked_child() const noexcept { return getpid() != process_id_; }

 private:
  // False for a negative start, which would pass as a private session.
  [[nodiscard]] bool enter_sequenced(std::int64_t session_start_ns) noexcept {
    is_sequenced_ = is_sequenced_ || session_start_ns >= 0;
    return session_start_ns >= 0;
  }

  EventEndPolicy event_end_policy_;
  pid_t process_id_ = getpid();
  std::int64_t private_session_ = make_private_session(generate_random_seed());
  std::uint64_t next_sequence_ = 1;
  bool is_sequenced_ = false;
  bool is_refusal_logged_ = false;
};

Publisher::Publisher(const PublisherOptions& options) {
  const ClusterConfig config = load_config(options.config_path, options.stream).cluster;
  implementation_ = std::make_unique<Implementation>(config, find_handler_host(config, options.host),
                                                     PublisherNode::Options{options.notifies_supervisor});
}

Publisher::Publisher(const ClusterConfig& config, const std::string& host)
    : implementation_(
          std::make_unique<Implementation>(config, find_handler_host(config, host), PublisherNode::Options{})) {}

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

void Publisher::set_event_ends(EventEnds event_ends) { implementation_->set_event_ends(event_ends); }

PublishResult Publisher::publish_message(const FeedMessage& message) noexcept {
  const auto& [session_start_ns, sequence, feed_time_ns, arrival_time_ns, updates] = message;
  return implementation_->publish_sequenced(
      {{session_start_ns, sequence, feed_time_ns, arrival_time_ns, updates}, true});
}

PublishResult Publisher::publish_batch(const FeedBatch& batch) noexcept {
  return implementation_->publish_sequenced({batch});
}

PublishResult Publisher::publish_heartbeat(const FeedHeartbeat& heartbeat) noexcept {
  const auto& [session_start_ns, next_sequence, feed_time_ns, arrival_time_ns] = heartbeat;
  return implementation_->publish_sequenced({{session_start_ns, next_sequence, feed_time_ns, arrival_time_ns}});
}

PublishResult Publisher::load_snapshot(const FeedSnapshot& snapshot) noexcept {
  return implementation_->load_snapshot(snapshot);
}

bool Publisher::needs_snapshot() const noexcept { return implementation_->needs_snapshot(); }

PublishResult Publisher::publish(std::span<const Update> updates, std::int64_t arrival_time_ns,
                                 std::int64_t feed_time_ns) noexcept {
  return implementation_->publish_unsequenced(updates, arrival_time_ns, feed_time_ns);
}

void Publisher::publish_heartbeat(std::int64_t arrival_time_ns, std::int64_t feed_time_ns) noexcept {
  static_cast<void>(implementation_->publish_unsequenced({}, arrival_time_ns, feed_time_ns));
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

std::uint32_t Publisher::get_book_depth() const noexcept {
  return static_cast<std::uint32_t>(implementation_->get_host().get_writer().get_geometry().book_depth);
}

Counters& Publisher::get_counters() noexcept { return implementation_->get_host().get_context().counters; }

}  // namespace furlong
