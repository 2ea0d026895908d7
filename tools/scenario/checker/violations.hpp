#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace furlong::scenario {

struct Rule {
  std::string_view promise;
  std::string_view name;
  bool is_deadline = false;  // A violation means a late answer, and not a wrong one.
};

inline constexpr Rule kContentRule{"P1", "content"};
inline constexpr Rule kNumberReuseRule{"P1", "number_reuse"};
inline constexpr Rule kUnpublishedRule{"P1", "unpublished_position"};
inline constexpr Rule kOrderRule{"P2", "order"};
inline constexpr Rule kSilentSkipRule{"P2", "silent_skip"};
inline constexpr Rule kGapRangeRule{"P2", "gap_range"};
inline constexpr Rule kChangedInstrumentsRule{"P2", "changed_instruments"};
inline constexpr Rule kChangeStateRule{"P1", "change_state"};
inline constexpr Rule kMergedUpdatesRule{"P2", "merged_updates"};
inline constexpr Rule kStarvationRule{"P2", "starvation"};
inline constexpr Rule kStateRule{"P4", "state"};
inline constexpr Rule kFinalStateRule{"P4", "final_position", true};
inline constexpr Rule kBlindDeadlineRule{"P4", "blind_deadline", true};
inline constexpr Rule kUnjustifiedBlindRule{"P4", "unjustified_blind", true};
inline constexpr Rule kFailoverTimeRule{"P5", "failover_time", true};
inline constexpr Rule kFalseFailoverRule{"P5", "false_failover", true};
inline constexpr Rule kEpochStabilityRule{"P5", "epoch_stability", true};
inline constexpr Rule kFreshAgeRule{"P6", "fresh_age"};
inline constexpr Rule kStatusCallbackRule{"P6", "status_callback"};
inline constexpr Rule kFreshValueRule{"P7", "fresh_value"};
inline constexpr Rule kValidityRule{"P7", "validity"};
inline constexpr Rule kLostStateRule{"P7", "lost_state"};

struct Violation {
  Rule rule;
  std::string reader;  // Empty if it concerns the whole run.
  std::string message;
};

// Counts every violation, and keeps the first few of each rule.
struct ViolationList {
  static constexpr std::ptrdiff_t kMaxListedCount = 5;

  std::string reader;
  std::vector<Violation> listed;
  std::uint64_t count = 0;

  void add(const Rule& rule, std::string message) {
    ++count;
    const auto has_same_rule = [&](const Violation& violation) { return violation.rule.name == rule.name; };
    if (std::ranges::count_if(listed, has_same_rule) < kMaxListedCount)
      listed.push_back({rule, reader, std::move(message)});
  }
};

}  // namespace furlong::scenario
