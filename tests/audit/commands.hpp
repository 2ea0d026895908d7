// The subcommands of furlong-audit. Each throws std::exception on a failure of its own.

#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "feed_model.hpp"

namespace audit {

struct Options {
  Workload workload;
  std::string record_path;       // The feeder's or the reader's output; the checker's reader input.
  std::string stream = "audit";  // For a partition's feeder, the name that its stream id follows from.
  std::int64_t max_age_ns = 1'000'000;
  bool is_sleeping = false;
  // Feeder.
  std::string source_address;
  std::vector<std::string> destinations;  // ADDRESS:PORT. The feed handler receives on them.
  bool offers_repair = false;
  // Feed handler.
  std::string config_path;
  std::string host;
  std::string rewind_path;    // The session's earlier datagrams, concatenated. Empty: never rewind.
  bool is_unbatched = false;  // One publishing call for each datagram, instead of one for each coalesced send.
  // Reader; the last three also apply to the checker.
  std::string directory;
  std::string symbol_roots = "A";  // One byte for each partition.
  bool changes_subscription = false;
  bool takes_spans = false;
  std::string recording_path;  // Of the resuming reader.
  std::uint32_t stride = 1;
  bool replay_until_lapped = false;
  bool conflate = false;
  // Checker.
  std::string feed_record_path;
  std::string clock_path;  // Lines of "reader time, reader time minus feeder time", in ascending order.
  std::int64_t age_allowance_ns = 0;
};

// Sends the live feed until SIGTERM. SIGUSR1 omits updates on every line, and SIGUSR2 starts a new session.
void run_feeder(const Options& options);

// Publishes the live feed until SIGINT, or SIGTERM, which hands over first. SIGUSR1 hands over, SIGHUP reloads, and
// SIGUSR2 makes it pass arrival times from the wall clock for a while.
void run_feed_handler(const Options& options);

// Records a Subscriber's events until SIGTERM. SIGUSR1 makes each callback slow, and SIGUSR2 fast again.
void run_reader(const Options& options);

// Logs what a Subscriber gets that restarts from a saved position and a recording, repeatedly until SIGTERM.
void run_resuming_reader(const Options& options);

// For each input line "SESSION FEED_OFFSET FIRST_SEQUENCE LAST_SEQUENCE", prints the digest that this reader must log.
void print_digests(const Options& options);

// Checks one reader's record, and prints its violations and its timeline, one event a line, on the feeder's clock.
void run_checker(const Options& options);

}  // namespace audit
