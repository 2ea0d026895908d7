// Keys for tests, and datagrams as another release would send them.

#pragma once

#include <vector>

#include "wire/message_layout.hpp"

namespace furlong {

inline std::shared_ptr<KeyStore> make_test_keys(std::string_view stream,
                                                std::string_view purpose = kClusterKeyPurpose) {
  return std::make_shared<KeyStore>(purpose, stream, [] { return std::vector{SecretKey{std::byte{1}}}; });
}

// For a Message that does not pass a decoder.
template <typename Struct>
FixedPart<Struct> encode_unsealed(Struct message) {
  message.header.body_size = kFixedSize<Struct> - sizeof(WireHeader);
  return encode_fixed_part(message);
}

// A longer body gets bytes of 0xFF. The payload follows it.
inline std::vector<std::byte> resize_body(std::span<const std::byte> datagram, std::ptrdiff_t added_size,
                                          EnvelopeWriter& writer) {
  std::vector<std::byte> bytes(datagram.begin(), datagram.end());
  const std::size_t fixed_size = get_fixed_part(datagram).size() + added_size;
  bytes.resize(get_fixed_part(datagram).size());
  bytes.resize(fixed_size, std::byte{0xFF});
  std::ranges::copy(get_payload(datagram), std::back_inserter(bytes));
  writer.seal_datagram(bytes, fixed_size);
  return bytes;
}

// Its size is odd, so the payload loses its alignment.
inline std::vector<std::byte> append_field(std::span<const std::byte> datagram, EnvelopeWriter& writer) {
  return resize_body(datagram, 9, writer);
}

inline std::vector<std::byte> replace_value(std::span<const std::byte> datagram, std::size_t offset, const auto& value,
                                            EnvelopeWriter& writer) {
  std::vector<std::byte> bytes(datagram.begin(), datagram.end());
  write_unaligned(bytes, offset, value);
  writer.seal_datagram(bytes, get_fixed_part(datagram).size());
  return bytes;
}

}  // namespace furlong
