#include "wire/envelope.hpp"

#include <pthread.h>
#include <xxhash.h>
#ifdef FURLONG_HAS_XXHASH_DISPATCH
#include <xxh_x86dispatch.h>  // Makes XXH3_64bits select the widest vector instructions at run time.
#endif

#include <atomic>
#include <system_error>

#include "core/stream_name.hpp"
#include "segment/word_line.hpp"

namespace furlong {
namespace {

constexpr std::size_t kVersionIndependentSize = offsetof(WireHeader, tag);
static_assert(offsetof(WireHeader, key_id) - offsetof(WireHeader, run_id) == Gmac::kNonceSize);

// A child of fork has its parent's writers, and must not continue their runs.
std::atomic<std::uint64_t> process_fork_count{0};

void count_forks() {
  static const int error = pthread_atfork(nullptr, nullptr, [] { ++process_fork_count; });
  if (error != 0) throw std::system_error(error, std::generic_category(), "pthread_atfork failed");
}

Gmac::Nonce get_nonce(std::span<const std::byte> datagram) noexcept {
  return datagram.subspan<offsetof(WireHeader, run_id), Gmac::kNonceSize>();
}

// The tag covers both parts: all but the checksum, the tag itself, and the stream, which selects the key.
std::span<const std::byte> get_first_part(std::span<const std::byte> datagram) noexcept {
  return datagram.first(offsetof(WireHeader, checksum));
}
std::span<const std::byte> get_second_part(std::span<const std::byte> datagram) noexcept {
  return datagram.subspan(offsetof(WireHeader, body_size));
}

#ifdef FURLONG_HAS_XXHASH_DISPATCH
// Debian's library leaves the upper halves of the vector registers in use. That costs 170 ns on Intel processors.
[[gnu::target("avx")]] void clear_upper_halves() noexcept { _mm256_zeroupper(); }
#endif

bool has_valid_checksum(std::span<const std::byte> datagram) noexcept {
  return read_unaligned<std::uint32_t>(datagram, offsetof(WireHeader, checksum)) == compute_checksum(datagram);
}

}  // namespace

std::uint64_t hash_bytes(std::span<const std::byte> bytes) noexcept {
  const std::uint64_t hash = XXH3_64bits(bytes.data(), bytes.size());
#ifdef FURLONG_HAS_XXHASH_DISPATCH
  if (is_avx2_enabled) clear_upper_halves();
#endif
  return hash;
}

std::uint32_t compute_checksum(std::span<const std::byte> datagram) noexcept {
  const std::span<const std::byte> body = datagram.subspan(offsetof(WireHeader, stream_id));
  return static_cast<std::uint32_t>(hash_bytes(body)) ^ read_unaligned<std::uint32_t>(datagram);
}

void write_checksum(std::span<std::byte> datagram) noexcept {
  write_unaligned(datagram, offsetof(WireHeader, checksum), compute_checksum(datagram));
}

EnvelopeWriter::EnvelopeWriter(const EnvelopeOptions& options)
    : header_{.stream_id = get_stream_id(options.stream), .site = options.site, .partition = options.partition},
      keys_(options.keys) {
  count_forks();
}

void EnvelopeWriter::seal_datagram(std::span<std::byte> datagram, std::size_t fixed_size) noexcept {
  const std::span<DatagramKey> keys = keys_.get_keys();
  if (!keys.empty()) {
    const std::uint64_t fork_count = process_fork_count.load(std::memory_order_relaxed);
    if (fork_count != fork_count_ || header_.counter == UINT32_MAX) [[unlikely]] {
      fork_count_ = fork_count;
      header_.run_id = generate_run_id();
      header_.counter = 0;
    }
    ++header_.counter;
    header_.key_id = keys.front().id;
  }
  WireHeader header = header_;
  header.type = read_unaligned<MessageType>(datagram, offsetof(WireHeader, type));
  header.format_version = get_supported_version(header.type);
  header.flags = read_unaligned<std::uint16_t>(datagram, offsetof(WireHeader, flags));
  header.body_size = static_cast<std::uint16_t>(fixed_size - sizeof(WireHeader));
  std::memcpy(datagram.data(), &header, offsetof(WireHeader, epoch));
  if (!keys.empty()) {
    const Tag tag =
        keys.front().gmac.compute_tag(get_nonce(datagram), {get_first_part(datagram), get_second_part(datagram)});
    write_unaligned(datagram, offsetof(WireHeader, tag), tag);
  }
  write_checksum(datagram);
}

EnvelopeReader::EnvelopeReader(const EnvelopeOptions& options)
    : stream_id_(get_stream_id(options.stream)), partition_(options.partition), keys_(options.keys) {}

bool EnvelopeReader::has_expected_header(std::span<const std::byte> datagram) const noexcept {
  if (datagram.size() < sizeof(WireHeader)) return false;
  const auto header = read_unaligned<WireHeader>(datagram);
  return header.magic == kWireMagic && header.format_version == get_supported_version(header.type) &&
         header.stream_id == stream_id_ && header.partition == partition_ &&
         sizeof(WireHeader) + header.body_size <= datagram.size();
}

EnvelopeStatus EnvelopeReader::verify_datagram(std::span<const std::byte> datagram) noexcept {
  if (!has_expected_header(datagram)) [[unlikely]] {
    if (datagram.size() < kVersionIndependentSize) return EnvelopeStatus::kMalformed;
    if (read_unaligned<std::uint16_t>(datagram) != kWireMagic ||
        read_unaligned<std::uint64_t>(datagram, offsetof(WireHeader, stream_id)) != stream_id_) {
      return EnvelopeStatus::kForeign;
    }
    if (!has_valid_checksum(datagram)) return EnvelopeStatus::kMalformed;
    if (get_format_version(datagram) !=
        get_supported_version(read_unaligned<MessageType>(datagram, offsetof(WireHeader, type))))
      return EnvelopeStatus::kOtherVersion;
    return datagram.size() >= sizeof(WireHeader) && read_unaligned<WireHeader>(datagram).partition != partition_
               ? EnvelopeStatus::kForeign
               : EnvelopeStatus::kMalformed;
  }
  const auto header = read_unaligned<WireHeader>(datagram);
  const std::span<DatagramKey> keys = keys_.get_keys();
  // A valid tag makes the checksum redundant. Otherwise that tells corruption from a wrong key.
  const bool has_valid_tag = std::ranges::any_of(keys, [&](DatagramKey& key) {
    return key.id == header.key_id &&
           key.gmac.verify_tag(get_nonce(datagram), {get_first_part(datagram), get_second_part(datagram)}, header.tag);
  });
  if (!has_valid_tag) {
    if (!has_valid_checksum(datagram)) return EnvelopeStatus::kMalformed;
    if (!keys.empty() || header.key_id != 0) return EnvelopeStatus::kUnauthenticated;
  }
  return (header.flags & kRequiredFlagsMask) == 0 ? EnvelopeStatus::kValid : EnvelopeStatus::kUnsupported;
}

}  // namespace furlong
