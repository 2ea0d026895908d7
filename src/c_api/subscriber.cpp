#include "furlong/subscriber.hpp"

#include <algorithm>
#include <bit>
#include <cstdio>
#include <cstring>
#include <new>
#include <optional>
#include <utility>

#include "c_api/conversion.hpp"
#include "c_api/recording_handle.hpp"
#include "c_api/sized_struct.hpp"

struct FurlongSubscriber {
  furlong::Subscriber instance;
  std::size_t handler_size = sizeof(FurlongHandler);
  FurlongHandler handler{};  // Of the running poll.
  bool is_polling = false;
  bool is_closed = false;            // By a callback. The poll frees it.
  const char* poll_error = nullptr;  // Why the last poll was refused.
  const char* logged_poll_error = nullptr;
};

namespace furlong::c_api {
namespace {

std::vector<std::string> convert_texts(const char* const* texts, const std::string& name, std::size_t count,
                                       const std::string& count_name) {
  if (texts == nullptr && count != 0)
    throw std::invalid_argument(name + " is NULL, but " + count_name + "=" + std::to_string(count));
  if (texts != nullptr && count == 0) {
    throw std::invalid_argument(name + " is set, but " + count_name + "=0; leave " + name +
                                " NULL to subscribe to everything");
  }
  std::vector<std::string> result(count);
  for (std::size_t index = 0; index < count; ++index) {
    result[index] = get_required_text(texts[index], name + "[" + std::to_string(index) + "]");
  }
  return result;
}

FurlongDelivery convert_delivery(const Delivery& delivery) noexcept {
  return {std::bit_cast<FurlongEpoch>(delivery.epoch),
          delivery.sequence,
          delivery.instrument.index,
          delivery.is_event_end,
          static_cast<std::uint16_t>(delivery.partition),
          delivery.fresh_until_ns};
}

std::vector<ReaderPosition> convert_positions(const FurlongPosition* positions, std::size_t count) {
  if (positions == nullptr && count != 0)
    throw std::invalid_argument("start_after_partitions is NULL, but start_after_partition_count=" +
                                std::to_string(count));
  std::vector<ReaderPosition> result(count);
  for (std::size_t index = 0; index < count; ++index) result[index] = std::bit_cast<ReaderPosition>(positions[index]);
  return result;
}

bool remove_subscription(Subscriber& subscriber, bool (Subscriber::*remove)(std::string_view),
                         const char* parameter_name, const char* text, FurlongError* error) noexcept {
  return catch_error(error, [&] {
    if ((subscriber.*remove)(get_required_text(text, parameter_name))) return true;
    throw std::invalid_argument(std::string("not subscribed: ") + parameter_name + "=\"" + text + "\"");
  });
}

SubscriberOptions convert_options(const FurlongSubscriberOptions* options) {
  const int wait_strategy = options->wait_strategy;
  if (wait_strategy != FURLONG_WAIT_SPIN && wait_strategy != FURLONG_WAIT_SLEEP) {
    throw std::invalid_argument("wait_strategy=" + std::to_string(wait_strategy) + " is not a FurlongWaitStrategy");
  }
  return {.stream = get_required_text(options->stream, "stream"),
          .symbols = convert_texts(options->symbols, "symbols", options->symbol_count, "symbol_count"),
          .directory = get_optional_text(options->directory),
          .name = get_optional_text(options->name),
          .max_age_ns = options->max_age_ns,
          .max_lag_ns = options->max_lag_ns,
          .replay_until_lapped = options->replay_until_lapped,
          .wait_strategy = static_cast<WaitStrategy>(wait_strategy),
          .sleep_interval_ns = options->sleep_interval_ns,
          .prefixes = convert_texts(options->prefixes, "prefixes", options->prefix_count, "prefix_count"),
          .starts_empty = options->starts_empty,
          .conflate = options->conflate,
          .start_after = {std::bit_cast<Epoch>(options->start_after_epoch), options->start_after_sequence},
          .updates_only = options->updates_only,
          .start_after_partitions =
              convert_positions(options->start_after_partitions, options->start_after_partition_count),
          .recording = options->recording != nullptr ? options->recording->instance : nullptr};
}

// The pointer casts are sound because the layouts are equal and only the caller's code reads through them.
template <bool kTakesSpans>
struct HandlerAdapter {
  const FurlongHandler& handler;  // NOLINT(cppcoreguidelines-avoid-const-or-ref-data-members)

  void on_update(const Update& update, const Delivery& delivery) const requires(!kTakesSpans) {
    if (handler.on_update == nullptr) return;
    const FurlongDelivery c_delivery = convert_delivery(delivery);
    handler.on_update(handler.context, reinterpret_cast<const FurlongUpdate*>(&update), &c_delivery);
  }
  void on_updates(const UpdateSpan& span) const requires(kTakesSpans) {
    if (handler.on_updates == nullptr) return;  // A callback has closed the subscriber.
    const FurlongUpdateSpan c_span{reinterpret_cast<const FurlongDeliveredUpdate*>(span.updates.data()),
                                   span.updates.size(), std::bit_cast<FurlongEpoch>(span.epoch), span.fresh_until_ns,
                                   span.partition};
    handler.on_updates(handler.context, &c_span);
  }
  void on_event_end() const {
    if (handler.on_event_end != nullptr) handler.on_event_end(handler.context);
  }
  void on_change(const InstrumentState& state, const Change& change) const {
    if (handler.on_change == nullptr) return;
    const FurlongChange c_change{convert_delivery(change), change.first_sequence, change.update_count, change.kind_bits,
                                 change.includes_snapshot};
    handler.on_change(handler.context, reinterpret_cast<const FurlongInstrumentState*>(&state), &c_change);
  }
  void on_gap(const Gap& gap) const {
    if (handler.on_gap == nullptr) return;
    const FurlongGap c_gap{.cause = static_cast<FurlongGapCause>(gap.cause),
                           .epoch = std::bit_cast<FurlongEpoch>(gap.epoch),
                           .first_sequence = gap.first_sequence,
                           .last_sequence = gap.last_sequence,
                           .first_missing_feed_sequence = gap.feed_gap.first_missing_sequence,
                           .next_feed_sequence = gap.feed_gap.next_sequence,
                           .partition = gap.partition};
    handler.on_gap(handler.context, &c_gap);
  }
  void on_snapshot(const Snapshot& snapshot) const {
    if (handler.on_snapshot == nullptr) return;
    const FurlongSnapshot c_snapshot{
        .epoch = std::bit_cast<FurlongEpoch>(snapshot.epoch),
        .sequence = snapshot.sequence,
        .feed_session_id = snapshot.feed_position.session_id,
        .next_feed_sequence = snapshot.feed_position.next_sequence,
        .changed_instruments = reinterpret_cast<const FurlongInstrument*>(snapshot.changed_instruments.data()),
        .changed_instrument_count = snapshot.changed_instruments.size(),
        .is_inside_event = snapshot.is_inside_event,
        .partition = snapshot.partition};
    handler.on_snapshot(handler.context, &c_snapshot);
  }
  void on_partition_status(std::uint32_t partition, Status status) const {
    if (handler.on_partition_status != nullptr)
      handler.on_partition_status(handler.context, partition, static_cast<FurlongStatus>(status));
  }
  void on_status(Status status) const {
    if (handler.on_status != nullptr) handler.on_status(handler.context, static_cast<FurlongStatus>(status));
  }
};

const char* find_poll_error(const FurlongSubscriber& subscriber, const FurlongHandler& handler) noexcept {
  if (subscriber.is_polling) return "a poll is already running on this subscriber; a callback may only query it";
  const bool has_on_change = handler.on_change != nullptr;
  if (handler.on_update != nullptr && handler.on_updates != nullptr)
    return "the handler has both on_update and on_updates";
  if (has_on_change == (handler.on_update != nullptr || handler.on_updates != nullptr) ||
      has_on_change == subscriber.instance.is_conflating()) {
    return nullptr;
  }
  return detail::describe_wrong_callback(subscriber.instance.is_conflating());
}

// Calls poll(instance, adapter) unless the call is invalid.
template <typename Poll>
std::size_t run_poll(FurlongSubscriber* subscriber, const FurlongHandler* optional_handler, Poll poll) noexcept {
  FurlongHandler handler{};
  const bool is_known = optional_handler == nullptr || copy_struct(optional_handler, subscriber->handler_size, handler);
  const char* const error = subscriber->poll_error =
      is_known ? find_poll_error(*subscriber, handler) : "the handler has a callback of a later release";
  if (error != nullptr) [[unlikely]] {
    // Most programs ignore the result of a poll.
    if (std::exchange(subscriber->logged_poll_error, error) != error) std::fprintf(stderr, "furlong: %s\n", error);
    return FURLONG_POLL_FAILED;
  }
  subscriber->handler = handler;
  subscriber->is_polling = true;
  const std::size_t update_count = handler.on_updates != nullptr
                                       ? poll(subscriber->instance, HandlerAdapter<true>{subscriber->handler})
                                       : poll(subscriber->instance, HandlerAdapter<false>{subscriber->handler});
  subscriber->is_polling = false;
  if (subscriber->is_closed) delete subscriber;
  return update_count;
}

template <typename Value, typename Result>
bool store_if_present(const std::optional<Value>& value, Result* result) noexcept {
  if (!value) return false;
  if constexpr (std::is_enum_v<Value>) {
    *result = static_cast<Result>(*value);
  } else {
    static_assert(sizeof(Result) == sizeof(Value));
    std::memcpy(result, &*value, sizeof(Value));  // With std::bit_cast, a book would be copied twice.
  }
  return true;
}

}  // namespace
}  // namespace furlong::c_api

using namespace furlong;
using namespace furlong::c_api;

int64_t furlong_get_time_ns() noexcept { return get_time_ns(); }

const char* furlong_format_price(int64_t price, char* text) noexcept {
  try {
    return copy_text(format_price(price), text, FURLONG_PRICE_TEXT_SIZE);
  } catch (const std::bad_alloc&) {
    return copy_text("(out of memory)", text, FURLONG_PRICE_TEXT_SIZE);
  }
}

FurlongSubscriber* furlong_subscriber_open(const FurlongSubscriberOptions* options, FurlongError* error) noexcept {
  return catch_error(error, [&] {
    const FurlongSubscriberOptions complete = read_options(options);
    // NOLINTNEXTLINE(bugprone-unhandled-exception-at-new): catch_error handles it.
    return new FurlongSubscriber{Subscriber(convert_options(&complete)), complete.handler_size};
  });
}

void furlong_subscriber_close(FurlongSubscriber* subscriber) noexcept {
  if (subscriber != nullptr && subscriber->is_polling) {
    subscriber->handler = {};
    subscriber->is_closed = true;
  } else {
    delete subscriber;
  }
}

size_t furlong_subscriber_poll(FurlongSubscriber* subscriber, const FurlongHandler* handler) noexcept {
  return run_poll(subscriber, handler, [](Subscriber& instance, auto adapter) { return instance.poll(adapter); });
}

size_t furlong_subscriber_poll_pending(FurlongSubscriber* subscriber, const FurlongHandler* handler) noexcept {
  return run_poll(subscriber, handler,
                  [](Subscriber& instance, auto adapter) { return instance.poll_pending(adapter); });
}

int64_t furlong_subscriber_get_poll_timeout_ns(const FurlongSubscriber* subscriber) noexcept {
  return subscriber->instance.get_poll_timeout_ns();
}

void furlong_subscriber_request_change(FurlongSubscriber* subscriber, FurlongInstrument instrument) noexcept {
  subscriber->instance.request_change({instrument});
}

size_t furlong_subscriber_get_pending_change_count(const FurlongSubscriber* subscriber) noexcept {
  return subscriber->instance.get_pending_change_count();
}

bool furlong_subscriber_subscribe(FurlongSubscriber* subscriber, const char* symbol, FurlongInstrument* instrument,
                                  FurlongError* error) noexcept {
  return catch_error(error, [&] {
    const InstrumentHandle handle = subscriber->instance.subscribe(get_required_text(symbol, "symbol"));
    if (instrument != nullptr) *instrument = handle.index;
    return true;
  });
}

bool furlong_subscriber_subscribe_prefix(FurlongSubscriber* subscriber, const char* prefix,
                                         FurlongError* error) noexcept {
  return catch_error(error, [&] {
    subscriber->instance.subscribe_prefix(get_required_text(prefix, "prefix"));
    return true;
  });
}

bool furlong_subscriber_has_pending_additions(const FurlongSubscriber* subscriber) noexcept {
  return subscriber->instance.has_pending_additions();
}

bool furlong_subscriber_unsubscribe(FurlongSubscriber* subscriber, const char* symbol, FurlongError* error) noexcept {
  return remove_subscription(subscriber->instance, &Subscriber::unsubscribe, "symbol", symbol, error);
}

bool furlong_subscriber_unsubscribe_prefix(FurlongSubscriber* subscriber, const char* prefix,
                                           FurlongError* error) noexcept {
  return remove_subscription(subscriber->instance, &Subscriber::unsubscribe_prefix, "prefix", prefix, error);
}

size_t furlong_subscriber_get_undefined_instruments(const FurlongSubscriber* subscriber, FurlongInstrument* instruments,
                                                    size_t max_count) noexcept {
  const std::vector<std::string> symbols = subscriber->instance.get_undefined_symbols();
  for (std::size_t index = 0; index < std::min(symbols.size(), max_count); ++index) {
    store_if_present(subscriber->instance.find_instrument(symbols[index]), &instruments[index]);
  }
  return symbols.size();
}

void furlong_subscriber_wait(FurlongSubscriber* subscriber, int64_t timeout_ns) noexcept {
  subscriber->instance.wait(timeout_ns);
}

bool furlong_wait_for_any(FurlongSubscriber* const* subscribers, size_t subscriber_count, int64_t timeout_ns) noexcept {
  thread_local std::vector<Subscriber*> instances;  // It allocates only when it grows.
  instances.clear();
  for (FurlongSubscriber* const subscriber : std::span(subscribers, subscriber_count))
    instances.push_back(&subscriber->instance);
  return wait_for_any(instances, timeout_ns);
}

bool furlong_delivery_is_fresh(const FurlongDelivery* delivery) noexcept {
  return Delivery{.fresh_until_ns = delivery->fresh_until_ns}.is_fresh();
}

bool furlong_subscriber_get_fresh_quote(const FurlongSubscriber* subscriber, FurlongInstrument instrument,
                                        FurlongQuote* quote) noexcept {
  return store_if_present(subscriber->instance.get_fresh_quote({instrument}), quote);
}

bool furlong_subscriber_get_fresh_trade(const FurlongSubscriber* subscriber, FurlongInstrument instrument,
                                        FurlongTrade* trade) noexcept {
  return store_if_present(subscriber->instance.get_fresh_trade({instrument}), trade);
}

bool furlong_subscriber_get_fresh_volume(const FurlongSubscriber* subscriber, FurlongInstrument instrument,
                                         uint64_t* volume) noexcept {
  return store_if_present(subscriber->instance.get_fresh_volume({instrument}), volume);
}

bool furlong_subscriber_get_fresh_trading_status(const FurlongSubscriber* subscriber, FurlongInstrument instrument,
                                                 FurlongTradingStatus* status) noexcept {
  return store_if_present(subscriber->instance.get_fresh_trading_status({instrument}), status);
}

bool furlong_subscriber_get_fresh_user_value(const FurlongSubscriber* subscriber, FurlongInstrument instrument,
                                             uint32_t kind_index, FurlongUserValue* value) noexcept {
  return store_if_present(subscriber->instance.get_fresh_user_value({instrument}, kind_index), value);
}

bool furlong_subscriber_get_fresh_book(const FurlongSubscriber* subscriber, FurlongInstrument instrument,
                                       FurlongBook* book) noexcept {
  return store_if_present(subscriber->instance.get_fresh_book({instrument}), book);
}

bool furlong_subscriber_get_last_book(const FurlongSubscriber* subscriber, FurlongInstrument instrument,
                                      FurlongBook* book) noexcept {
  return store_if_present(subscriber->instance.get_last_book({instrument}), book);
}

bool furlong_subscriber_get_last_user_value(const FurlongSubscriber* subscriber, FurlongInstrument instrument,
                                            uint32_t kind_index, FurlongUserValue* value) noexcept {
  return store_if_present(subscriber->instance.get_last_user_value({instrument}, kind_index), value);
}

FurlongStatus furlong_subscriber_get_status(const FurlongSubscriber* subscriber) noexcept {
  return static_cast<FurlongStatus>(subscriber->instance.get_status());
}

FurlongInstrumentState furlong_subscriber_get_last_state(const FurlongSubscriber* subscriber,
                                                         FurlongInstrument instrument) noexcept {
  return std::bit_cast<FurlongInstrumentState>(subscriber->instance.get_last_state({instrument}));
}

bool furlong_subscriber_find_instrument(const FurlongSubscriber* subscriber, const char* symbol,
                                        FurlongInstrument* instrument) noexcept {
  return store_if_present(subscriber->instance.find_instrument(symbol), instrument);
}

const char* furlong_subscriber_get_symbol(const FurlongSubscriber* subscriber, FurlongInstrument instrument,
                                          char* text) noexcept {
  return copy_text(subscriber->instance.get_symbol({instrument}), text, FURLONG_MAX_SYMBOL_LENGTH + 1);
}

uint32_t furlong_subscriber_get_instrument_count(const FurlongSubscriber* subscriber) noexcept {
  return subscriber->instance.get_instrument_count();
}

FurlongEpoch furlong_subscriber_get_epoch(const FurlongSubscriber* subscriber) noexcept {
  return std::bit_cast<FurlongEpoch>(subscriber->instance.get_epoch());
}

uint64_t furlong_subscriber_get_sequence(const FurlongSubscriber* subscriber) noexcept {
  return subscriber->instance.get_sequence();
}

uint64_t furlong_subscriber_get_resume_position(const FurlongSubscriber* subscriber, FurlongEpoch* epoch) noexcept {
  const ReaderPosition position = subscriber->instance.get_resume_position();
  *epoch = std::bit_cast<FurlongEpoch>(position.epoch);
  return position.sequence;
}

size_t furlong_subscriber_get_resume_positions(const FurlongSubscriber* subscriber, FurlongPosition* positions,
                                               size_t max_count) noexcept {
  const std::vector<ReaderPosition> all_positions = subscriber->instance.get_resume_positions();
  for (std::size_t index = 0; index < std::min(all_positions.size(), max_count); ++index)
    positions[index] = std::bit_cast<FurlongPosition>(all_positions[index]);
  return all_positions.size();
}

uint32_t furlong_subscriber_get_partition_count(const FurlongSubscriber* subscriber) noexcept {
  return subscriber->instance.get_partition_count();
}

uint32_t furlong_subscriber_get_partition(const FurlongSubscriber* subscriber, FurlongInstrument instrument) noexcept {
  return subscriber->instance.get_partition({instrument});
}

FurlongPartitionState furlong_subscriber_get_partition_state(const FurlongSubscriber* subscriber,
                                                             uint32_t partition) noexcept {
  const PartitionState state = subscriber->instance.get_partition_state(partition);
  return {state.is_subscribed, static_cast<FurlongStatus>(state.status), std::bit_cast<FurlongEpoch>(state.epoch),
          state.sequence, state.fresh_until_ns};
}

int64_t furlong_subscriber_get_max_age_ns(const FurlongSubscriber* subscriber) noexcept {
  return subscriber->instance.get_max_age_ns();
}

const char* furlong_subscriber_describe_staleness(const FurlongSubscriber* subscriber, char* text,
                                                  size_t text_size) noexcept {
  if (subscriber->poll_error != nullptr) return copy_text(subscriber->poll_error, text, text_size);
  try {
    return copy_text(subscriber->instance.describe_staleness(), text, text_size);
  } catch (const std::exception& exception) {
    return copy_text(exception.what(), text, text_size);
  }
}

// get_name returns views of string literals, which are NUL-terminated.
const char* furlong_get_status_name(FurlongStatus status) noexcept {
  return get_name(static_cast<Status>(status)).data();
}

const char* furlong_get_gap_cause_name(FurlongGapCause cause) noexcept {
  return get_name(static_cast<GapCause>(cause)).data();
}

const char* furlong_get_trading_status_name(FurlongTradingStatus status) noexcept {
  return get_name(static_cast<TradingStatus>(status)).data();
}
