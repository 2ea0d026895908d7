#include "furlong/publisher.hpp"

#include <bit>
#include <span>

#include "c_api/conversion.hpp"

struct FurlongPublisher {
  furlong::Publisher instance;
};

using namespace furlong;
using namespace furlong::c_api;

FurlongPublisher* furlong_publisher_open(const char* config_path, const char* host, FurlongError* error) noexcept {
  return furlong_publisher_open_stream(config_path, nullptr, host, error);
}

FurlongPublisher* furlong_publisher_open_stream(const char* config_path, const char* stream, const char* host,
                                                FurlongError* error) noexcept {
  return create_handle<FurlongPublisher>(error, [&] {
    return Publisher({.config_path = get_required_text(config_path, "config_path"),
                      .host = get_optional_text(host),
                      .stream = get_optional_text(stream)});
  });
}

void furlong_publisher_close(FurlongPublisher* publisher) noexcept { delete publisher; }

void furlong_publisher_set_event_ends(FurlongPublisher* publisher, FurlongEventEnds event_ends) noexcept {
  publisher->instance.set_event_ends(static_cast<EventEnds>(event_ends));
}

FurlongPublishResult furlong_publisher_publish_feed_message(FurlongPublisher* publisher,
                                                            const FurlongFeedMessage* message) noexcept {
  const auto updates = view_updates(message->updates, message->update_count);
  return static_cast<FurlongPublishResult>(
      publisher->instance.publish_message({.session_start_ns = message->session_start_ns,
                                           .sequence = message->sequence,
                                           .feed_time_ns = message->feed_time_ns,
                                           .arrival_time_ns = message->arrival_time_ns,
                                           .updates = updates}));
}

FurlongPublishResult furlong_publisher_publish_feed_batch(FurlongPublisher* publisher,
                                                          const FurlongFeedBatch* batch) noexcept {
  const auto updates = view_updates(batch->updates, batch->update_count);
  return static_cast<FurlongPublishResult>(
      publisher->instance.publish_batch({.session_start_ns = batch->session_start_ns,
                                         .first_sequence = batch->first_sequence,
                                         .feed_time_ns = batch->feed_time_ns,
                                         .arrival_time_ns = batch->arrival_time_ns,
                                         .updates = updates}));
}

FurlongPublishResult furlong_publisher_publish_feed_heartbeat(FurlongPublisher* publisher,
                                                              const FurlongFeedHeartbeat* heartbeat) noexcept {
  return static_cast<FurlongPublishResult>(
      publisher->instance.publish_heartbeat({.session_start_ns = heartbeat->session_start_ns,
                                             .next_sequence = heartbeat->next_sequence,
                                             .feed_time_ns = heartbeat->feed_time_ns,
                                             .arrival_time_ns = heartbeat->arrival_time_ns}));
}

FurlongPublishResult furlong_publisher_load_snapshot(FurlongPublisher* publisher,
                                                     const FurlongFeedSnapshot* snapshot) noexcept {
  const auto updates = view_updates(snapshot->updates, snapshot->update_count);
  return static_cast<FurlongPublishResult>(publisher->instance.load_snapshot(
      {.session_start_ns = snapshot->session_start_ns, .next_sequence = snapshot->next_sequence, .updates = updates}));
}

bool furlong_publisher_needs_snapshot(const FurlongPublisher* publisher) noexcept {
  return publisher->instance.needs_snapshot();
}

FurlongPublishResult furlong_publisher_publish_timed(FurlongPublisher* publisher, const FurlongUpdate* updates,
                                                     size_t update_count, int64_t arrival_time_ns,
                                                     int64_t feed_time_ns) noexcept {
  return static_cast<FurlongPublishResult>(
      publisher->instance.publish(view_updates(updates, update_count), arrival_time_ns, feed_time_ns));
}

FurlongPublishResult furlong_publisher_publish(FurlongPublisher* publisher, const FurlongUpdate* updates,
                                               size_t update_count, int64_t arrival_time_ns) noexcept {
  return furlong_publisher_publish_timed(publisher, updates, update_count, arrival_time_ns, FURLONG_NO_FEED_TIME);
}

void furlong_publisher_publish_heartbeat(FurlongPublisher* publisher, int64_t arrival_time_ns) noexcept {
  publisher->instance.publish_heartbeat(arrival_time_ns);
}

void furlong_publisher_publish_feed_gap(FurlongPublisher* publisher) noexcept {
  publisher->instance.publish_feed_gap();
}

bool furlong_publisher_poll(FurlongPublisher* publisher) noexcept { return publisher->instance.poll(); }

void furlong_publisher_request_reload() noexcept { Publisher::request_reload(); }

void furlong_publisher_request_handover(FurlongPublisher* publisher) noexcept {
  publisher->instance.request_handover();
}

bool furlong_publisher_is_active(const FurlongPublisher* publisher) noexcept { return publisher->instance.is_active(); }

bool furlong_publisher_is_ready(const FurlongPublisher* publisher) noexcept { return publisher->instance.is_ready(); }

// describe_readiness returns views of string literals, which are NUL-terminated. An empty view may have no data.
const char* furlong_publisher_describe_readiness(const FurlongPublisher* publisher) noexcept {
  const std::string_view text = publisher->instance.describe_readiness();
  return text.empty() ? "" : text.data();
}

bool furlong_publisher_is_segment_removed(const FurlongPublisher* publisher) noexcept {
  return publisher->instance.is_segment_removed();
}

FurlongEpoch furlong_publisher_get_epoch(const FurlongPublisher* publisher) noexcept {
  return std::bit_cast<FurlongEpoch>(publisher->instance.get_epoch());
}

uint64_t furlong_publisher_get_sequence(const FurlongPublisher* publisher) noexcept {
  return publisher->instance.get_sequence();
}

void furlong_publisher_get_feed_position(const FurlongPublisher* publisher, uint64_t* session_id,
                                         uint64_t* next_sequence) noexcept {
  const furlong::FeedPosition position = publisher->instance.get_feed_position();
  *session_id = position.session_id;
  *next_sequence = position.next_sequence;
}

// describe_result returns views of string literals, which are NUL-terminated.
const char* furlong_describe_publish_result(FurlongPublishResult result) noexcept {
  return describe_result(static_cast<PublishResult>(result)).data();
}
