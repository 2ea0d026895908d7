#include "wire/wire.hpp"

#include <xxhash.h>

namespace furlong {

std::uint64_t compute_entries_checksum(std::span<const InstrumentState> entries,
                                       const detail::UserValueTable& user_values, std::size_t first_row) noexcept {
  std::uint64_t checksum = hash_bytes(std::as_bytes(entries));
  for (std::size_t index = 0; index < entries.size() && !user_values.has_shape(0, 0); ++index) {
    detail::visit_user_kinds(entries[index].user_kinds, [&](std::uint32_t kind_index) {
      const UserValue value = user_values.get_value(first_row + index, kind_index);
      checksum = XXH3_64bits_withSeed(&value, sizeof(value), checksum);
    });
    const std::span book = user_values.get_books().get_row(first_row + index, entries[index].book_depth);
    if (!book.empty()) checksum = XXH3_64bits_withSeed(book.data(), book.size_bytes(), checksum);
  }
  return checksum;
}

std::uint64_t derive_secret(std::uint64_t seed, std::uint64_t index) noexcept {
  const std::array<std::uint64_t, 3> input{seed, index, ~seed};
  return XXH3_64bits(input.data(), sizeof(input));
}

}  // namespace furlong
