#pragma once

#include <cstdint>
#include <limits>
#include <optional>
#include <set>
#include <string>
#include <vector>

namespace furlong::scenario {

inline constexpr std::int64_t kNoEndNs = std::numeric_limits<std::int64_t>::max() / 2;

struct ReaderDescription {
  std::string name;
  std::string host;
  std::string record_path;
  bool is_targeted = false;  // By a fault. It is left out of the latency figures.
  bool is_killed = false;
  // When its start was issued, for a process that a fault started. Its recovery includes its start-up.
  std::optional<std::int64_t> start_ns;
  std::optional<std::int64_t> max_age_ns;  // Of its site, if that has its own.
  bool is_at_remote_site = false;          // It is left out of the latency figures too.
};

struct ReaderSelection {
  std::optional<std::set<std::string>> names;  // Empty: every reader.

  [[nodiscard]] bool contains(const std::string& name) const { return !names || names->contains(name); }
};

enum class FailoverExpectation { kNone, kPossible, kRequired };

struct Fault {
  std::string name;
  std::int64_t start_ns = 0;
  std::int64_t end_ns = kNoEndNs;
  ReaderSelection readers;  // Those that it may make stale or blind.
  FailoverExpectation failover = FailoverExpectation::kNone;
  ReaderSelection failover_readers;
  std::string failed_host;  // Of the active publisher that it stops.
  std::set<std::string> paused_readers;
};

struct PublisherInterval {
  bool is_faulted = false;
  std::int64_t start_ns = 0;
  std::int64_t end_ns = 0;
};

// One publisher ran and got the whole feed. Only an overflow of its socket ends the interval.
struct CompleteFeedInterval {
  std::int64_t start_ns = 0;
  std::int64_t end_ns = kNoEndNs;
};

// What the scenario runner did. Times are on the oracle's clock.
struct RunDescription {
  std::string feed_path;
  std::vector<std::string> feeder_record_paths;
  std::int64_t max_age_ns = 0;
  std::int64_t clock_error_ns = 0;  // Bounds each process's error against the oracle's clock.
  std::int64_t feed_delay_ns = 0;   // Bounds the delay from a UDP feeder to a publisher's host.
  std::optional<bool> allows_feed_gaps;
  std::optional<std::size_t> max_epoch_count;
  bool checks_epoch_stability = true;
  std::vector<CompleteFeedInterval> complete_feed_intervals;
  std::vector<std::string> tap_record_paths;  // One for each publisher's host, or none.
  std::vector<ReaderDescription> readers;
  std::vector<Fault> faults;
  std::vector<PublisherInterval> publisher_intervals;
};

// Reads the JSON form. Relative paths in it are relative to the file. Throws std::runtime_error.
[[nodiscard]] RunDescription load_run_description(const std::string& path);

}  // namespace furlong::scenario
