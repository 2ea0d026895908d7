// Prints a symbol's trade count and VWAP since a time: first from a recording, and then after each live trade.
// Usage: vwap STREAM SYMBOL RECORDING START_SECONDS_SINCE_1970

#include <furlong/furlong.h>
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>

typedef struct Totals {
  uint64_t trade_count;
  uint64_t volume;
  double notional;
  uint64_t gap_count;  // Unless it is 0, trades may be missing.
  bool is_current;     // The replay has ended.
} Totals;

static void print_totals(const Totals* totals) {
  printf("trades=%" PRIu64 " volume=%" PRIu64 " vwap=%.4f gaps=%" PRIu64 "\n", totals->trade_count, totals->volume,
         totals->volume != 0 ? totals->notional / (double)totals->volume : 0, totals->gap_count);
}

static void add_trade(void* context, const FurlongUpdate* update, const FurlongDelivery* delivery) {
  (void)delivery;
  Totals* totals = context;
  if (update->kind != FURLONG_KIND_TRADE) return;
  ++totals->trade_count;
  totals->volume += update->trade.size;
  totals->notional += (double)update->trade.price / FURLONG_PRICE_SCALE * (double)update->trade.size;
  if (totals->is_current) print_totals(totals);
}

static void count_gap(void* context, const FurlongGap* gap) {
  (void)gap;
  ++((Totals*)context)->gap_count;
}

static void finish_replay(void* context, const FurlongSnapshot* snapshot) {
  (void)snapshot;
  ((Totals*)context)->is_current = true;
  print_totals(context);
}

int main(int argc, char** argv) {
  if (argc != 5) {
    fputs("usage: vwap STREAM SYMBOL RECORDING START_SECONDS_SINCE_1970\n", stderr);
    return 2;
  }
  FurlongError error;
  FurlongRecording* recording = furlong_recording_open(argv[3], (int64_t)(strtod(argv[4], NULL) * 1e9), &error);
  const FurlongSubscriberOptions options = {.stream = argv[1],
                                            .symbols = (const char* const*)argv + 2,
                                            .symbol_count = 1,
                                            .replay_until_lapped = true,
                                            .wait_strategy = FURLONG_WAIT_SLEEP,
                                            .recording = recording};
  FurlongSubscriber* subscriber = recording != NULL ? furlong_subscriber_open(&options, &error) : NULL;
  furlong_recording_close(recording);
  if (subscriber == NULL) {
    fprintf(stderr, "%s\n", error.message);
    return 1;
  }
  Totals totals = {0};
  const FurlongHandler handler = {
      .context = &totals, .on_update = add_trade, .on_gap = count_gap, .on_snapshot = finish_replay};
  while (fflush(stdout) == 0) {
    furlong_subscriber_wait(subscriber, 100000000);
    furlong_subscriber_poll(subscriber, &handler);
  }
  furlong_subscriber_close(subscriber);
  return 0;
}
