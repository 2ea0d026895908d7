#include "wire/wire.hpp"

#include <xxhash.h>
#ifdef FURLONG_HAS_XXHASH_DISPATCH
#include <xxh_x86dispatch.h>  // Makes XXH3_64bits select the widest vector instructions at run time.
#endif

namespace furlong {

std::uint64_t hash_bytes(std::span<const std::byte> bytes) noexcept { return XXH3_64bits(bytes.data(), bytes.size()); }

std::uint32_t compute_checksum(std::span<const std::byte> datagram) noexcept {
  const std::span<const std::byte> body = datagram.subspan(offsetof(WireHeader, stream_id));
  return static_cast<std::uint32_t>(hash_bytes(body)) ^ read_unaligned<std::uint32_t>(datagram);
}

void write_checksum(std::span<std::byte> datagram) noexcept {
  const std::uint32_t checksum = compute_checksum(datagram);
  std::memcpy(datagram.data() + offsetof(WireHeader, checksum), &checksum, sizeof(checksum));
}

std::uint64_t compute_table_checksum(std::span<const InstrumentState> entries,
                                     const detail::UserValueTable& user_values) noexcept {
  std::uint64_t checksum = hash_bytes(std::as_bytes(entries));
  for (std::size_t index = 0; index < entries.size() && user_values.get_kind_count() != 0; ++index) {
    detail::visit_user_kinds(entries[index].user_kinds, [&](std::uint32_t kind_index) {
      const UserValue value = user_values.get_value(index, kind_index);
      checksum = XXH3_64bits_withSeed(&value, sizeof(value), checksum);
    });
  }
  return checksum;
}

std::uint64_t derive_secret(std::uint64_t seed, std::uint64_t index) noexcept {
  const std::array<std::uint64_t, 3> input{seed, index, ~seed};
  return XXH3_64bits(input.data(), sizeof(input));
}

}  // namespace furlong
