#include "furlong/feed_sender.hpp"

#include "c_api/conversion.hpp"

struct FurlongFeedSender {
  furlong::FeedSender instance;
};

using namespace furlong;
using namespace furlong::c_api;

FurlongFeedSender* furlong_feed_sender_open(const char* config_path, const char* address,
                                            FurlongError* error) noexcept {
  return furlong_feed_sender_open_stream(config_path, nullptr, address, error);
}

FurlongFeedSender* furlong_feed_sender_open_stream(const char* config_path, const char* stream, const char* address,
                                                   FurlongError* error) noexcept {
  return create_handle<FurlongFeedSender>(error, [&] {
    return FeedSender({.config_path = get_required_text(config_path, "config_path"),
                       .address = get_optional_text(address),
                       .stream = get_optional_text(stream)});
  });
}

void furlong_feed_sender_close(FurlongFeedSender* sender) noexcept { delete sender; }

void furlong_feed_sender_set_event_ends(FurlongFeedSender* sender, FurlongEventEnds event_ends) noexcept {
  sender->instance.set_event_ends(static_cast<EventEnds>(event_ends));
}

FurlongPublishResult furlong_feed_sender_send(FurlongFeedSender* sender, const FurlongUpdate* updates,
                                              size_t update_count, int64_t arrival_time_ns) noexcept {
  return static_cast<FurlongPublishResult>(sender->instance.send(view_updates(updates, update_count), arrival_time_ns));
}

void furlong_feed_sender_send_heartbeat(FurlongFeedSender* sender, int64_t arrival_time_ns) noexcept {
  sender->instance.send_heartbeat(arrival_time_ns);
}

void furlong_feed_sender_report_feed_gap(FurlongFeedSender* sender) noexcept { sender->instance.report_feed_gap(); }

void furlong_feed_sender_end_session(FurlongFeedSender* sender) noexcept { sender->instance.end_session(); }

uint64_t furlong_feed_sender_get_failed_send_count(const FurlongFeedSender* sender) noexcept {
  return sender->instance.get_failed_send_count();
}
