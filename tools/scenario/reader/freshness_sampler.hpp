#pragma once

#include <cstdint>

#include "scenario/reader/partition_view.hpp"
#include "scenario/records/record_file.hpp"

namespace furlong::scenario {

// Selects, from all that a subscriber presents as fresh, the few answers that are most likely to be too old. The
// checker computes their true ages. All times are on the oracle's clock.
class FreshnessSampler {
 public:
  static constexpr std::uint32_t kQuerySourceCount = 5;  // Consecutive queries use each source once.

  explicit FreshnessSampler(RecordAppender& records) : records_(records) {}

  // Makes one fresh query, which begins at or after time_ns. Instrument and field rotate.
  void query(PartitionView& view, std::int64_t time_ns);

  // Gives the scheduled time of the first update that the latest answer did not include.
  void observe_next_update(std::int64_t scheduled_time_ns) noexcept {
    if (is_latest_ranked_) return;
    is_latest_ranked_ = true;
    oldest_query_.offer(latest_query_, latest_query_.time_ns - scheduled_time_ns);
  }

  // Delivery::is_fresh was true, or would have been, at time_ns.
  void observe_delivery(std::uint64_t sequence, std::int64_t scheduled_time_ns, std::int64_t time_ns,
                        std::int64_t fresh_until_ns) noexcept {
    const FreshAnswerRecord answer{time_ns, fresh_until_ns, sequence, 0, 0, FreshSource::kDelivery};
    oldest_delivery_.offer(answer, time_ns - scheduled_time_ns);
    longest_delivery_.offer(answer, fresh_until_ns - scheduled_time_ns);
  }

  // Appends the selected answers. Call it before each gap and snapshot, while their sequences keep their meaning.
  void flush();

 private:
  struct Candidate {
    FreshAnswerRecord answer;
    std::int64_t score_ns = kNeverFreshNs;

    void offer(const FreshAnswerRecord& other, std::int64_t other_score_ns) noexcept {
      if (other_score_ns > score_ns) *this = {other, other_score_ns};
    }
  };

  void append_answer(FreshAnswerRecord& answer);

  RecordAppender& records_;
  std::uint64_t query_count_ = 0;
  FreshAnswerRecord latest_query_;
  bool is_latest_ranked_ = true;
  Candidate oldest_query_;
  Candidate oldest_delivery_;
  Candidate longest_delivery_;  // The furthest deadline, which is wrong or right whenever is_fresh is called.
};

}  // namespace furlong::scenario
