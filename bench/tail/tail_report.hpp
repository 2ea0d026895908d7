#pragma once

#include <fmt/format.h>
#include <sys/resource.h>

#include <map>
#include <string>
#include <utility>

#include "tail/stalls.hpp"

// Divides a reader's p99.9 between the stalls of the threads on its path and the product's work.
namespace furlong::bench {

// A longer pass of a loop counts as a stall, also if it drained a backlog.
inline constexpr std::int64_t kLongStallNs = 15 * kMicrosecondNs;

// The stalls of the calling thread, each with its cause. Times are relative to the start of the measurement.
// Each log has its own cache lines, because its thread writes it in every pass.
class alignas(128) StallLog {
 public:
  // Takes the page faults of its vectors now.
  StallLog() : stalls(kCapacity), causes(kCapacity) {
    stalls.clear();
    causes.clear();
  }

  void observe_time(std::int64_t now_ns) {
    const std::int64_t previous_ns = std::exchange(previous_ns_, now_ns);
    if (now_ns - previous_ns < kLongStallNs) return;
    const char* const cause = find_cause();
    if (previous_ns < 0) return;
    stalls.push_back({previous_ns, now_ns});
    causes.push_back(cause);
  }

  // The stall that covers most of the interval, as its overlap and its cause.
  [[nodiscard]] std::pair<std::int64_t, const char*> find_overlap(std::int64_t begin_ns, std::int64_t end_ns) const {
    std::pair<std::int64_t, const char*> longest{0, ""};
    for (auto stall = std::ranges::upper_bound(stalls, begin_ns, {}, &Stall::end_ns);
         stall != stalls.end() && stall->begin_ns < end_ns; ++stall) {
      const std::int64_t overlap_ns = std::min(stall->end_ns, end_ns) - std::max(stall->begin_ns, begin_ns);
      if (overlap_ns > longest.first) longest = {overlap_ns, causes[stall - stalls.begin()]};
    }
    return longest;
  }

  Stalls stalls;
  std::vector<const char*> causes;

 private:
  static constexpr std::size_t kCapacity = 1U << 14U;

  const char* find_cause() {
    const rusage previous = usage_;
    getrusage(RUSAGE_THREAD, &usage_);
    if (usage_.ru_nivcsw != previous.ru_nivcsw) return "preempted";
    if (usage_.ru_nvcsw != previous.ru_nvcsw) return "blocked";
    return usage_.ru_minflt != previous.ru_minflt ? "page_fault" : "interrupt_or_hypervisor";
  }

  std::int64_t previous_ns_ = -kSecondNs * 1000;
  rusage usage_{};
};

struct ReaderLog {
  StallLog stall_log;
  scenario::Histogram latencies;
  std::uint64_t gap_count = 0;
  Stalls late_updates;  // From the scheduled time to the end of the poll, for a sample of the late updates.
};

// A thread that an update passes before its reader.
struct PathThread {
  const char* name;
  const StallLog* log;  // Null for a thread inside the library. An empty loop's stalls then stand for its own.
};

// Adds each of the reader's updates above its p99.9 to the count of its cause.
inline void attribute_tail(const ReaderLog& reader, std::vector<PathThread> path,
                           std::map<std::string, double>& counts) {
  path.push_back({"reader", &reader.stall_log});
  const std::int64_t p999_ns = reader.latencies.get_percentile_ns(0.999);
  for (const auto& [begin_ns, end_ns] : reader.late_updates) {
    if (end_ns - begin_ns <= p999_ns) continue;
    std::pair<std::int64_t, std::string> longest{0, "no_logged_stall"};
    for (const PathThread& thread : path) {
      if (thread.log == nullptr) continue;
      const auto [overlap_ns, cause] = thread.log->find_overlap(begin_ns, end_ns);
      if (overlap_ns > longest.first) longest = {overlap_ns, fmt::format("{}_{}", thread.name, cause)};
    }
    ++counts[longest.second];
  }
}

inline void print_causes(std::string_view name, std::span<const ReaderLog> readers,
                         const std::vector<PathThread>& path) {
  std::map<std::string, double> counts;
  for (const ReaderLog& reader : readers) attribute_tail(reader, path, counts);
  double total_count = 0;
  for (const auto& [cause, count] : counts) total_count += count;
  fmt::print("{}, above p99.9:", name);
  for (const auto& [cause, count] : counts) fmt::print(" {}={:.1f}%", cause, 100 * count / total_count);
  fmt::print("\n");
}

inline double get_stall_rate(const Stalls& stalls) {
  const auto is_long = [](const Stall& stall) { return stall.end_ns - stall.begin_ns >= kLongStallNs; };
  return static_cast<double>(std::ranges::count_if(stalls, is_long)) * kSecondNs / kDurationNs;
}

inline void print_report(std::string_view side, std::span<ReaderLog> readers, const std::vector<PathThread>& path,
                         std::span<const Stalls> empty_loops) {
  const std::vector<std::int64_t> floors_ns = compute_pipeline_p999s_ns(empty_loops, path.size() + 1, 0);
  const std::int64_t floor_ns = floors_ns[floors_ns.size() / 2];
  std::ranges::sort(readers, {}, [](const ReaderLog& reader) { return reader.latencies.get_percentile_ns(0.999); });
  for (const auto& [name, reader] : {std::pair{"median", &readers[readers.size() / 2]}, {"worst", &readers.back()}}) {
    std::vector<Stage> stages;
    stages.reserve(path.size() + 1);
    for (const PathThread& thread : path)
      stages.emplace_back(thread.log != nullptr ? thread.log->stalls : empty_loops[0]);
    stages.emplace_back(reader->stall_log.stalls);
    const std::int64_t p999_ns = reader->latencies.get_percentile_ns(0.999);
    fmt::print("{} {} reader: p999_ns={} product_share_ns={} excess_over_empty_loops_ns={} stall_rate={}\n", side, name,
               p999_ns, p999_ns - compute_p999_ns(stages, 0), p999_ns - floor_ns,
               get_stall_rate(reader->stall_log.stalls));
  }
  fmt::print("{} stall rates: empty_loop={}", side, get_stall_rate(empty_loops[0]));
  for (const PathThread& thread : path) {
    if (thread.log != nullptr) fmt::print(" {}={}", thread.name, get_stall_rate(thread.log->stalls));
  }
  fmt::print("\n");
  print_causes(fmt::format("{} readers", side), readers, path);
  print_causes(fmt::format("{} worst reader", side), readers.last(1), path);
}

}  // namespace furlong::bench
