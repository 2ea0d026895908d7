// Prints each quote of the given symbols, and each gap and change of status.
// Usage: reader STREAM SYMBOL...

#include <furlong/furlong.h>
#include <stdio.h>

static void print_update(void* subscriber, const FurlongUpdate* update, const FurlongDelivery* delivery) {
  if (update->kind != FURLONG_KIND_QUOTE) return;
  char symbol[FURLONG_MAX_SYMBOL_LENGTH + 1];
  char bid[FURLONG_PRICE_TEXT_SIZE];
  char ask[FURLONG_PRICE_TEXT_SIZE];
  printf("%s bid=%s ask=%s %s\n", furlong_subscriber_get_symbol(subscriber, delivery->instrument, symbol),
         furlong_format_price(update->quote.bid_price, bid), furlong_format_price(update->quote.ask_price, ask),
         furlong_delivery_is_fresh(delivery) ? "fresh" : "stale");
}

static void print_gap(void* subscriber, const FurlongGap* gap) {
  (void)subscriber;
  printf("gap %s\n", furlong_get_gap_cause_name(gap->cause));
}

static void print_status(void* subscriber, FurlongStatus status) {
  char reason[256];
  printf("status %s %s\n", furlong_get_status_name(status),
         furlong_subscriber_describe_staleness(subscriber, reason, sizeof(reason)));
}

int main(int argc, char** argv) {
  if (argc < 3) {
    fputs("usage: reader STREAM SYMBOL...\n", stderr);
    return 2;
  }
  const FurlongSubscriberOptions options = {.stream = argv[1],
                                            .symbols = (const char* const*)argv + 2,
                                            .symbol_count = (size_t)argc - 2,
                                            .wait_strategy = FURLONG_WAIT_SLEEP};
  FurlongError error;
  FurlongSubscriber* subscriber = furlong_subscriber_open(&options, &error);
  if (subscriber == NULL) {
    fprintf(stderr, "%s\n", error.message);
    return 1;
  }
  const FurlongHandler handler = {
      .context = subscriber, .on_update = print_update, .on_gap = print_gap, .on_status = print_status};
  while (fflush(stdout) == 0) {
    furlong_subscriber_wait(subscriber, 100000000);
    furlong_subscriber_poll(subscriber, &handler);
  }
  furlong_subscriber_close(subscriber);
  return 0;
}
