#pragma once

#include <cstddef>

#include "client/instrument_table.hpp"

namespace furlong {

// How many followed instruments lack a field that the feed has to restate. used_id_count is that of the last snapshot.
[[nodiscard]] std::size_t count_incomplete_instruments(const InstrumentTable& table,
                                                       const detail::FeedGapMark& feed_gap,
                                                       std::size_t used_id_count) noexcept;

}  // namespace furlong
