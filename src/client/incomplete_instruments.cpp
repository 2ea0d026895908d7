#include "client/incomplete_instruments.hpp"

#include <algorithm>

namespace furlong {

// After a feed gap, a symbol or an id without a definition may have lost it there.
std::size_t count_incomplete_instruments(const InstrumentTable& table, const detail::FeedGapMark& feed_gap,
                                         std::size_t used_id_count) noexcept {
  const bool has_feed_gap = feed_gap.sequence != 0;
  std::size_t incomplete_count = 0;
  std::size_t defined_count = 0;
  for (std::uint32_t handle = 0; handle < table.get_instrument_count(); ++handle) {
    if (!table.is_followed(handle)) continue;
    const InstrumentState& state = table.get_instruments()[handle].state;
    const bool is_defined = state.is_defined != 0;
    if (is_defined) ++defined_count;
    if (is_defined ? detail::is_incomplete(state, feed_gap) : has_feed_gap && table.is_filtered()) ++incomplete_count;
  }
  if (!has_feed_gap || table.is_filtered()) return incomplete_count;
  return incomplete_count + std::max({used_id_count, defined_count, std::size_t{1}}) - defined_count;
}

}  // namespace furlong
