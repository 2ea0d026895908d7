#pragma once

#include <optional>
#include <string>

#include "client/batch_reader.hpp"
#include "client/segment_attachment.hpp"
#include "metrics/stale_reason.hpp"

namespace furlong {

// Says why a subscriber is not live. It only reads the objects that it refers to.
class StaleDiagnosis {
 public:
  // `gap_cause` is set from a gap until its snapshot.
  StaleDiagnosis(const SegmentAttachment& segment, const BatchReader& reader,
                 const std::optional<GapCause>& gap_cause) noexcept
      : segment_(segment), reader_(reader), gap_cause_(gap_cause) {}

  [[nodiscard]] StaleReason get_reason() const noexcept;
  [[nodiscard]] std::string describe_reason(std::int64_t max_age_ns) const;

 private:
  const SegmentAttachment& segment_;
  const BatchReader& reader_;
  const std::optional<GapCause>& gap_cause_;
};

}  // namespace furlong
