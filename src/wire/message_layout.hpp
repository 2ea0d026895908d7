#pragma once

#include <tuple>
#include <type_traits>

#include "wire/envelope.hpp"

// The bytes of a message's header and body. They are those of its struct, unless that has a static function
// tie_fields(message), which lists its fields in their order on the wire. A message with a struct of the segment does,
// so that a change of the segment cannot change the wire format.
namespace furlong {

template <typename Struct>
concept HasFieldList = requires(Struct& message) {
  Struct::tie_fields(message);
};

template <typename Struct>
inline constexpr std::size_t kFixedSize = sizeof(Struct);

template <HasFieldList Struct>
inline constexpr std::size_t kFixedSize<Struct> = []<typename... Fields>(std::tuple<Fields&...>* /*fields*/) {
  return (sizeof(Fields) + ...);
}(static_cast<decltype(Struct::tie_fields(std::declval<Struct&>()))*>(nullptr));

template <typename Struct>
using FixedPart = std::array<std::byte, kFixedSize<Struct>>;

template <typename Struct>
[[nodiscard]] FixedPart<Struct> encode_fixed_part(const Struct& message) noexcept {
  FixedPart<Struct> bytes;
  std::size_t offset = 0;
  const auto write_fields = [&](const auto&... fields) {
    ((write_unaligned(bytes, offset, fields), offset += sizeof(fields)), ...);
  };
  if constexpr (HasFieldList<Struct>) {
    std::apply(write_fields, Struct::tie_fields(message));
  } else {
    write_fields(message);
  }
  return bytes;
}

template <typename Struct>
[[nodiscard]] Struct decode_fixed_part(std::span<const std::byte> datagram) noexcept {
  if constexpr (HasFieldList<Struct>) {
    const auto bytes = read_fixed_part<FixedPart<Struct>>(datagram);
    Struct message;
    std::size_t offset = 0;
    const auto read_fields = [&]<typename... Fields>(Fields&... fields) {
      ((fields = read_unaligned<Fields>(bytes, offset), offset += sizeof(Fields)), ...);
    };
    std::apply(read_fields, Struct::tie_fields(message));
    if constexpr (requires { message.restore_omitted_fields(); }) message.restore_omitted_fields();
    return message;
  } else {
    return read_fixed_part<Struct>(datagram);
  }
}

}  // namespace furlong
