#pragma once

#include <array>
#include <cstdint>

#include "segment/state/table_rows.hpp"

namespace furlong {

// What a writer needs to undo a change in which its predecessor died. No reader loads it.
struct ChangeLog {
  // The last changed entry before that change. Its version is kWriteInProgress if no change follows the checkpoint.
  // A change of the first cache line logs only that, and the replacement of a value only the version and the checksum.
  TableEntry entry;
  alignas(32) std::array<std::uint64_t, 4> value;  // The last replaced quote, trade and volume, or user value.
  // The last change of a book replaced these elements of its row. TableRows::book_log has their previous values.
  std::uint64_t book_mask;
};

}  // namespace furlong
