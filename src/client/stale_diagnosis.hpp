#pragma once

#include <optional>
#include <string>

#include "client/batch_reader.hpp"
#include "client/segment_attachment.hpp"
#include "metrics/stale_reason.hpp"

namespace furlong {

// Says why a subscriber is not live at one moment. If its host's segment is fresh, the cause is the subscriber itself.
// Otherwise the segment's flags name it.
class StaleDiagnosis {
 public:
  // `gap_cause` is set from a gap until its snapshot.
  StaleDiagnosis(const detail::PollBatch& batch, const SegmentAttachment& segment, const BatchReader& reader,
                 const std::optional<GapCause>& gap_cause) noexcept
      : batch_(batch), segment_(segment), reader_(reader), gap_cause_(gap_cause) {}

  // kSlowReader stands for any cause in the subscriber. It may load the cursor, so it is not for every poll.
  [[nodiscard]] StaleReason diagnose(std::int64_t now_ns) const noexcept;
  [[nodiscard]] std::string format_reason(StaleReason reason) const;
  // During a gap, the reader may still refer to a segment that is unmapped.
  [[nodiscard]] bool is_behind() const noexcept { return gap_cause_ || reader_.has_new_records(); }

 private:
  const detail::PollBatch& batch_;
  const SegmentAttachment& segment_;
  const BatchReader& reader_;
  const std::optional<GapCause>& gap_cause_;
};

}  // namespace furlong
