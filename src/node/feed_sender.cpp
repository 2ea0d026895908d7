#include "furlong/feed_sender.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "config/config.hpp"
#include "config/config_values.hpp"
#include "feed/feed_source.hpp"
#include "feed/live/session_clock.hpp"
#include "feed/live/threaded_line_sender.hpp"
#include "feed/refresh_cycle.hpp"
#include "feed/wall_clock.hpp"
#include "os/logger.hpp"
#include "protocol/sequencer/update_check.hpp"

namespace furlong {
namespace {

constexpr std::int64_t kMaxSessionStartAgeNs = kMillisecondNs;

// An empty address_text selects the first sender address that this machine has.
LineSenderOptions select_lines(const Config& config, const std::string& address_text) {
  if (config.feed.source != FeedSourceKind::kUdp) {
    throw ConfigError(fmt::format(
        R"({}: a feed sender needs a [feed] table with source = "udp", line_a and sender_addresses)", config.path));
  }
  const auto& addresses = config.feed.sender_addresses;
  const auto address = std::ranges::find_if(addresses, [&](std::uint32_t candidate) {
    return address_text.empty() ? find_interface(candidate).has_value() : format_address(candidate) == address_text;
  });
  if (address == addresses.end()) {
    throw ConfigError(fmt::format("{}: feed.sender_addresses does not contain {}", config.path,
                                  address_text.empty() ? "any address of this machine" : escape_text(address_text)));
  }
  LineSenderOptions options = make_sender_options(config.feed, config.cluster);
  options.source_address = *address;
  if (!address_text.empty()) options.line_addresses.clear();
  return options;
}

}  // namespace

class FeedSender::Implementation {
 public:
  Implementation(const Config& config, const FeedSenderOptions& options)
      : lines_(select_lines(config, options.address), options.queues_updates),
        cluster_(config.cluster),
        clock_(config.feed.session_file.value_or("/dev/shm/furlong-" + cluster_.stream + ".feed-session"),
               cluster_.clock_drift_ppm / 2, get_wall_offset_ns),
        refresh_cycle_ns_(options.sends_refreshes ? config.feed.refresh_cycle_ns.value_or(kDefaultRefreshCycleNs) : 0) {
    buffer_.reserve(2 * LineSender::get_batch_size());
    end_session();
  }

  PublishResult send(std::span<const Update> updates, std::int64_t arrival_time_ns) noexcept {
    if (updates.empty() && arrival_time_ns < time_ns_ + kFeedHeartbeatIntervalNs) return PublishResult::kAccepted;
    now_ns_ = get_time_ns();
    if (!is_valid_arrival_time(arrival_time_ns, now_ns_)) [[unlikely]] {
      if (!updates.empty()) report_feed_gap();
      return PublishResult::kInvalidArrivalTime;
    }
    time_ns_ = std::max(time_ns_, std::min(arrival_time_ns, now_ns_));
    if (session_start_ns_ == 0) [[unlikely]] {
      // An old first input must not date the session before that of a sender which has failed since.
      const std::int64_t start_ns = now_ns_ - time_ns_ > kMaxSessionStartAgeNs ? now_ns_ : time_ns_;
      session_start_ns_ = clock_.start_session(start_ns, start_ns - time_ns_);
      get_logger()->info("started a feed session: session_start_ns={}", session_start_ns_);
    }
    // Refreshes share the updates' system call.
    collect_refreshes(LineSender::get_batch_size() - std::min(updates.size(), LineSender::get_batch_size() / 2));
    if (std::exchange(has_unsent_jump_, false) && buffer_.empty() && updates.empty()) [[unlikely]]
      buffer_.push_back(make_invalidation(0, 0, 0));  // A heartbeat does not move the publishers' position.
    const std::size_t copied_count =
        buffer_.empty() ? 0 : std::min(updates.size(), buffer_.capacity() - buffer_.size());
    std::ranges::copy(updates.first(copied_count), std::back_inserter(buffer_));
    if (!buffer_.empty()) send_batch(buffer_);
    if (buffer_.empty() || copied_count != updates.size()) send_batch(updates.subspan(copied_count));
    return apply_updates(updates);
  }

  // The jump in the sequence shows the gap, also if the next datagrams are lost.
  void report_feed_gap() noexcept {
    has_unsent_jump_ = next_sequence_++ != 1;
    if (refresh_cycle_) refresh_cycle_->apply_entry(make_feed_gap(0), time_ns_);
  }

  void end_session() {
    session_start_ns_ = 0;
    next_sequence_ = 1;
    has_unsent_jump_ = false;
    if (refresh_cycle_ns_ != 0) refresh_cycle_.emplace(refresh_cycle_ns_, cluster_.max_instruments);
  }

  [[nodiscard]] bool is_call_interrupted() const noexcept { return lines_.is_call_interrupted(); }
  [[nodiscard]] FeedPosition get_position() const noexcept {
    return {static_cast<std::uint64_t>(session_start_ns_), next_sequence_};
  }
  [[nodiscard]] std::uint64_t get_failed_send_count() const noexcept {
    return lines_.get_statistics().send_errors.get() + lines_.get_statistics().sends_blocked.get();
  }

 private:
  // Calls can be max_age apart, so each sends up to that part of a cycle or half a socket buffer, and leaves one batch
  // of it in buffer_.
  void collect_refreshes(std::size_t update_limit) noexcept {
    buffer_.clear();
    if (!refresh_cycle_) return;
    refresh_cycle_->skip_missed_cycles(time_ns_);
    const std::uint64_t max_sequence = next_sequence_ + cluster_.socket_buffer_bytes / 2 / sizeof(Update);
    for (std::size_t count = 0; refresh_cycle_->is_refresh_due(time_ns_); ++count) {
      if (buffer_.size() >= update_limit) {
        if (count >= refresh_cycle_->count_refreshes(cluster_.max_age_ns) ||
            next_sequence_ + buffer_.size() >= max_sequence)
          break;
        send_batch(buffer_);
        buffer_.clear();
      }
      refresh_cycle_->refresh_instrument([this](const Update& update) { buffer_.push_back(update); });
    }
  }

  void send_batch(std::span<const Update> updates) noexcept {
    const FeedBatch message{session_start_ns_, next_sequence_, clock_.get_feed_time_ns(time_ns_), 0, updates};
    lines_.send(message, clock_.get_bound(), now_ns_);
    next_sequence_ += updates.size();
  }

  // As a publisher does, so that a refresh never restates a value that an invalid update could have changed.
  PublishResult apply_updates(std::span<const Update> updates) noexcept {
    PublishResult first_error = PublishResult::kAccepted;
    for (const Update& update : updates) {
      const PublishResult result = check_update(update, cluster_);
      if (first_error == PublishResult::kAccepted) first_error = result;
      if (!refresh_cycle_) continue;
      const bool is_applicable = result == PublishResult::kAccepted || update.kind == UpdateKind::kFeedGap;
      refresh_cycle_->apply_entry(is_applicable ? update : make_replacement(update, cluster_.max_instruments),
                                  time_ns_);
    }
    return first_error;
  }

  ThreadedLineSender lines_;
  ClusterConfig cluster_;
  SessionClock clock_;
  std::int64_t refresh_cycle_ns_;
  std::optional<RefreshCycle> refresh_cycle_;
  std::vector<Update> buffer_;
  std::int64_t session_start_ns_ = 0;
  std::uint64_t next_sequence_ = 1;
  std::int64_t time_ns_ = 0;  // The latest arrival time that was sent.
  std::int64_t now_ns_ = 0;   // At the start of the current call.
  bool has_unsent_jump_ = false;
};

FeedSender::FeedSender(const FeedSenderOptions& options)
    : implementation_(std::make_unique<Implementation>(load_config(options.config_path, options.stream), options)) {}
FeedSender::FeedSender(FeedSender&&) noexcept = default;
FeedSender& FeedSender::operator=(FeedSender&&) noexcept = default;

// A signal handler that calls exit must not wait for the thread, which may wait for the interrupted call.
FeedSender::~FeedSender() {
  if (implementation_ && implementation_->is_call_interrupted()) {
    [[maybe_unused]] const Implementation* const leaked = implementation_.release();
  }
}

PublishResult FeedSender::send(std::span<const Update> updates, std::int64_t arrival_time_ns) noexcept {
  return implementation_->send(updates, arrival_time_ns);
}
void FeedSender::report_feed_gap() noexcept { implementation_->report_feed_gap(); }
void FeedSender::end_session() noexcept { implementation_->end_session(); }
FeedPosition FeedSender::get_position() const noexcept { return implementation_->get_position(); }
std::uint64_t FeedSender::get_failed_send_count() const noexcept { return implementation_->get_failed_send_count(); }

}  // namespace furlong
