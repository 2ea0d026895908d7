#pragma once

#include <stdexcept>

#include "protocol/batch_encoder.hpp"
#include "protocol/recovery/table_slice.hpp"

namespace furlong::test_support {

// What a recovery server sends for `indexes`, which must exist and fit one datagram.
[[nodiscard]] inline std::vector<std::byte> encode_chunk(const SegmentView& view, const Range& indexes,
                                                         std::uint64_t base_sequence) {
  const SegmentGeometry& geometry = view.get_geometry();
  BatchEncoder encoder({.stream = "test", .max_instruments = geometry.max_instruments, .mtu = 9000});
  TableSlice slice(geometry.user_kind_count);
  if (!slice.copy_from(view, indexes)) throw std::runtime_error("TableSlice::copy_from failed without a race");
  const DatagramBatch batch =
      encoder.encode_chunks(slice.get_position(), slice.get_entries(), slice.get_indexes(), base_sequence);
  return {batch.bytes.begin(), batch.bytes.end()};
}

}  // namespace furlong::test_support
