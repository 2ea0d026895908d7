// The C reader of run.py. Prints "live", reads up to clients_writer's last sequence, then prints its counts and every
// 61st update's latency in nanoseconds.
// Usage: clients_c_reader DIRECTORY LAST_SEQUENCE SYMBOL...

#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>

#include "furlong/furlong.h"

enum { SAMPLE_INTERVAL = 61, MAX_SAMPLE_COUNT = 1 << 22 };

typedef struct Result {
  uint64_t update_count;
  uint64_t wrong_count;
  uint64_t gap_count;
  size_t sample_count;
  int64_t latencies_ns[MAX_SAMPLE_COUNT];
} Result;

static void check_update(void* context, const FurlongUpdate* update, const FurlongDelivery* delivery) {
  Result* result = context;
  result->wrong_count += (uint64_t)update->quote.bid_price != delivery->sequence;
  if (result->update_count++ % SAMPLE_INTERVAL == 0 && result->sample_count < MAX_SAMPLE_COUNT) {
    result->latencies_ns[result->sample_count++] = furlong_get_time_ns() - update->source_time_ns;
  }
}

static void count_gap(void* context, const FurlongGap* gap) {
  ((Result*)context)->gap_count += gap->cause != FURLONG_GAP_FEED_GAP;
}

int main(int argc, char** argv) {
  if (argc < 3) {
    fputs("usage: clients_c_reader DIRECTORY LAST_SEQUENCE SYMBOL...\n", stderr);
    return 2;
  }
  const FurlongSubscriberOptions options = {.stream = "clients",
                                            .symbols = argc > 3 ? (const char* const*)argv + 3 : NULL,
                                            .symbol_count = (size_t)argc - 3,
                                            .directory = argv[1]};
  FurlongError error;
  FurlongSubscriber* subscriber = furlong_subscriber_open(&options, &error);
  if (subscriber == NULL) {
    fprintf(stderr, "%s\n", error.message);
    return 1;
  }
  while (furlong_subscriber_get_status(subscriber) != FURLONG_STATUS_LIVE) furlong_subscriber_poll(subscriber, NULL);
  puts("live");
  fflush(stdout);

  static Result result;
  const FurlongHandler handler = {.context = &result, .on_update = check_update, .on_gap = count_gap};
  const uint64_t last_sequence = strtoull(argv[2], NULL, 10);
  while (furlong_subscriber_get_sequence(subscriber) < last_sequence) {
    furlong_subscriber_wait(subscriber, 1000000);
    furlong_subscriber_poll(subscriber, &handler);
  }
  furlong_subscriber_close(subscriber);

  printf("%" PRIu64 " %" PRIu64 " %" PRIu64 "\n", result.update_count, result.wrong_count, result.gap_count);
  for (size_t index = 0; index < result.sample_count; ++index) printf("%" PRId64 "\n", result.latencies_ns[index]);
  return 0;
}
