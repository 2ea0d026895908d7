// The C reader of run.py. Prints "live", reads up to clients_writer's last sequence, then prints its counts and every
// 61st callback's latency in nanoseconds. With the interface "subscribe" it replaces one more symbol each millisecond,
// and a latency is the time from the removal to the addition's snapshot.
// Usage: clients_c_reader update|change|subscribe DIRECTORY LAST_SEQUENCE SYMBOL...

#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "furlong/furlong.h"

enum { SAMPLE_INTERVAL = 61, MAX_SAMPLE_COUNT = 1 << 22 };

typedef struct Result {
  bool times_additions;
  int64_t addition_start_ns;  // 0 unless an addition awaits its snapshot.
  size_t symbol_count;
  uint64_t callback_count;
  uint64_t update_count;
  uint64_t wrong_count;
  uint64_t gap_count;
  size_t sample_count;
  int64_t latencies_ns[MAX_SAMPLE_COUNT];
} Result;

static void record_latency(Result* result, int64_t start_ns) {
  if (result->sample_count < MAX_SAMPLE_COUNT)
    result->latencies_ns[result->sample_count++] = furlong_get_time_ns() - start_ns;
}

static void check_quote(Result* result, const FurlongQuote* quote, int64_t scheduled_ns, uint64_t sequence) {
  result->wrong_count += (uint64_t)quote->bid_price != sequence;
  if (!result->times_additions && result->callback_count++ % SAMPLE_INTERVAL == 0) record_latency(result, scheduled_ns);
}

static void check_update(void* context, const FurlongUpdate* update, const FurlongDelivery* delivery) {
  Result* result = context;
  result->update_count += !result->times_additions || delivery->instrument < result->symbol_count;
  check_quote(result, &update->quote, update->source_time_ns, delivery->sequence);
}

static void check_change(void* context, const FurlongInstrumentState* state, const FurlongChange* change) {
  Result* result = context;
  result->update_count += change->update_count;
  if (state->valid_fields & FURLONG_VALID_QUOTE)
    check_quote(result, &state->quote, state->quote_time_ns, change->delivery.sequence);
}

static void time_addition(void* context, const FurlongSnapshot* snapshot) {
  (void)snapshot;
  Result* result = context;
  if (result->addition_start_ns != 0) record_latency(result, result->addition_start_ns);
  result->addition_start_ns = 0;
}

static void count_gap(void* context, const FurlongGap* gap) {
  ((Result*)context)->gap_count += gap->cause != FURLONG_GAP_FEED_GAP;
}

int main(int argc, char** argv) {
  if (argc < 4) {
    fputs("usage: clients_c_reader INTERFACE DIRECTORY LAST_SEQUENCE SYMBOL...\n", stderr);
    return 2;
  }
  const FurlongSubscriberOptions options = {.stream = "clients",
                                            .symbols = argc > 4 ? (const char* const*)argv + 4 : NULL,
                                            .symbol_count = (size_t)argc - 4,
                                            .directory = argv[2],
                                            .conflate = strcmp(argv[1], "change") == 0};
  FurlongError error;
  FurlongSubscriber* subscriber = furlong_subscriber_open(&options, &error);
  if (subscriber == NULL) {
    fprintf(stderr, "%s\n", error.message);
    return 1;
  }
  while (furlong_subscriber_get_status(subscriber) != FURLONG_STATUS_LIVE ||
         furlong_subscriber_get_pending_change_count(subscriber) != 0) {
    furlong_subscriber_poll(subscriber, NULL);
  }
  puts("live");
  fflush(stdout);

  static Result result;
  result.times_additions = strcmp(argv[1], "subscribe") == 0;
  result.symbol_count = options.symbol_count;
  const FurlongHandler handler = {.context = &result,
                                  .on_update = check_update,
                                  .on_gap = count_gap,
                                  .on_snapshot = time_addition,
                                  .on_change = check_change};
  const uint64_t last_sequence = strtoull(argv[3], NULL, 10);
  char symbol[FURLONG_MAX_SYMBOL_LENGTH + 1] = "none";
  int64_t next_addition_ns = 0;
  while (furlong_subscriber_get_sequence(subscriber) < last_sequence ||
         furlong_subscriber_get_pending_change_count(subscriber) != 0) {
    if (result.times_additions && result.addition_start_ns == 0 && furlong_get_time_ns() >= next_addition_ns) {
      result.addition_start_ns = furlong_get_time_ns();
      next_addition_ns = result.addition_start_ns + 1000000;
      furlong_subscriber_unsubscribe(subscriber, symbol, NULL);
      snprintf(symbol, sizeof(symbol), "%zu", 20 * (result.sample_count % 2000));
      furlong_subscriber_subscribe(subscriber, symbol, NULL, NULL);
    }
    furlong_subscriber_wait(subscriber, 1000000);
    furlong_subscriber_poll(subscriber, &handler);
  }
  furlong_subscriber_close(subscriber);

  printf("%" PRIu64 " %" PRIu64 " %" PRIu64 "\n", result.update_count, result.wrong_count, result.gap_count);
  for (size_t index = 0; index < result.sample_count; ++index) printf("%" PRId64 "\n", result.latencies_ns[index]);
  return 0;
}
