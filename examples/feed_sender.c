// Sends the lines of a pipe as the live feed of one instrument, until the input ends:
//   (echo 182.01 182.04; sleep 10) | feed_sender cluster.toml IBM
#define _GNU_SOURCE  // NOLINT(bugprone-reserved-identifier,readability-identifier-naming): for tee.
#include <ctype.h>
#include <fcntl.h>
#include <furlong/furlong.h>
#include <poll.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

// Parses one positive price exactly, and advances `text`. It has at most nine digits on each side of the point.
static bool parse_price(char** text, int64_t* price) {
  char* next = *text + strspn(*text, " \t");
  *price = 0;
  for (int count = 0; count < 9 && isdigit((unsigned char)*next); ++count)
    *price = *price * 10 + (int64_t)(*next++ - '0') * FURLONG_PRICE_SCALE;
  if (*next == '.') {
    ++next;
    for (int64_t unit = FURLONG_PRICE_SCALE / 10; unit != 0 && isdigit((unsigned char)*next); unit /= 10)
      *price += (*next++ - '0') * unit;
  }
  *text = next;
  return *price > 0 && isspace((unsigned char)*next);
}

static void send_update(FurlongFeedSender* sender, FurlongUpdate update, int64_t arrival_time_ns) {
  update.flags = FURLONG_FLAG_END_OF_EVENT;
  const FurlongPublishResult result = furlong_feed_sender_send(sender, &update, 1, arrival_time_ns);
  if (result != FURLONG_PUBLISH_ACCEPTED) fprintf(stderr, "%s\n", furlong_describe_publish_result(result));
}

enum { MAX_LINE_SIZE = 255, BUFFER_SIZE = 2 * MAX_LINE_SIZE + 1 };

// Consumes a line in one read once it is complete, so that a restarted sender never starts inside a valid line. One
// that is too long, or that the end of the input cuts, becomes empty. copy_pipe is an empty pipe. False at the end.
static bool read_line(char line[BUFFER_SIZE], const int copy_pipe[2]) {
  for (;;) {
    const bool has_ended = poll(&(struct pollfd){.fd = 0}, 1, 0) != 0;
    const ssize_t copy_size = tee(0, copy_pipe[1], BUFFER_SIZE - 1, 0);
    if (copy_size <= 0 || read(copy_pipe[0], line, copy_size) != copy_size) return false;
    const char* const newline = memchr(line, '\n', copy_size);
    if (newline == NULL && copy_size == BUFFER_SIZE - 1) {
      if (read(0, line, MAX_LINE_SIZE) < 0) return false;  // What remains of the line is still too long.
    } else if (newline != NULL || has_ended) {
      const ssize_t size = read(0, line, newline != NULL ? newline + 1 - line : copy_size);
      line[newline != NULL && size > 0 && size <= MAX_LINE_SIZE ? size : 0] = '\0';
      return size > 0;
    } else {
      usleep(100);
    }
  }
}

// A partial line occupies a whole page of a pipe, so the writer needs further pages to complete it.
static bool prepare_input_pipe(void) {
  const int default_size = 16 * getpagesize();
  const int size = fcntl(0, F_GETPIPE_SZ);
  if (size < 0) {
    fputs("standard input must be a pipe, which can hold an incomplete line across a restart of this program\n",
          stderr);
  } else if (size < default_size && fcntl(0, F_SETPIPE_SZ, default_size) < 0) {
    perror("F_SETPIPE_SZ on stdin");
  }
  return size >= 0;
}

static FurlongUpdate parse_quote(char* line) {
  FurlongUpdate update = {.kind = FURLONG_KIND_QUOTE, .quote = {.bid_size = 100, .ask_size = 100}};
  if (parse_price(&line, &update.quote.bid_price) && parse_price(&line, &update.quote.ask_price)) return update;
  fputs("expected a bid and an ask; the quote is invalid until the next line\n", stderr);
  update = (FurlongUpdate){.kind = FURLONG_KIND_INVALIDATION};
  update.invalid_fields = FURLONG_VALID_QUOTE;
  return update;
}

int main(int argc, char** argv) {
  if (argc != 3 || strlen(argv[2]) > FURLONG_MAX_SYMBOL_LENGTH) {
    fputs("usage: feed_sender CONFIG SYMBOL\n", stderr);
    return 2;
  }
  int copy_pipe[2];
  if (pipe(copy_pipe) != 0) {
    perror("pipe");
    return 1;
  }
  if (!prepare_input_pipe()) return 2;
  FurlongError error;
  FurlongFeedSender* const sender = furlong_feed_sender_open(argv[1], NULL, &error);
  if (sender == NULL) {
    fprintf(stderr, "%s\n", error.message);
    return 1;
  }
  // The last time at which the input was empty. Whatever is read later arrived after it.
  int64_t empty_time_ns = furlong_get_time_ns();
  FurlongUpdate definition = {.kind = FURLONG_KIND_DEFINITION};
  memcpy(definition.symbol, argv[2], strlen(argv[2]));
  send_update(sender, definition, empty_time_ns);

  // Lines from before the start have an unknown age. Only the last one is sent, once an empty input shows it current.
  bool is_starting = true;
  for (char line[BUFFER_SIZE] = "";;) {
    const int64_t now_ns = furlong_get_time_ns();
    if (poll(&(struct pollfd){.fd = 0, .events = POLLIN}, 1, 0) == 0) {
      empty_time_ns = now_ns;
      if (is_starting && line[0] != '\0') send_update(sender, parse_quote(line), empty_time_ns);
      is_starting = false;
      furlong_feed_sender_send_heartbeat(sender, empty_time_ns);
    } else if (read_line(line, copy_pipe)) {
      if (!is_starting) send_update(sender, parse_quote(line), empty_time_ns);
    } else {
      break;
    }
  }
  furlong_feed_sender_close(sender);
  return 0;
}
