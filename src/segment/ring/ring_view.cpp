#include "segment/ring/ring_view.hpp"

#include "core/spin.hpp"

namespace furlong {

bool RingView::wait_for_record(std::uint64_t position, Record& record) const noexcept {
  for (int attempt = 0; attempt < kMaxReadAttempts; ++attempt) {
    const SlotStatus status = poll_record(position, record);
    if (status != SlotStatus::kPending) return status == SlotStatus::kValid;
    pause_cpu();
  }
  return false;
}

}  // namespace furlong
