// The live feed's datagram as docs/feeds.md describes it, and the socket helpers of the feeder and the feed handler.

#pragma once

#include <arpa/inet.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <array>
#include <chrono>
#include <cstdint>
#include <cstring>
#include <memory>
#include <numeric>
#include <random>
#include <string>
#include <system_error>

namespace audit {

inline constexpr std::uint8_t kRecordsType = 64;
inline constexpr std::uint8_t kClockReplyType = 67;
inline constexpr std::uint8_t kRepairRequestType = 68;
inline constexpr std::uint8_t kRepairStatusType = 69;
inline constexpr std::uint16_t kOffersRepairFlag = 1;
// The audit's own type: the updates are the whole table as of `sequence`. Only its feed handler gets these.
inline constexpr std::uint8_t kSnapshotType = 255;
inline constexpr std::size_t kMaxSnapshotUpdateCount = 256;
inline constexpr std::size_t kMaxDatagramUpdateCount = 34;  // At an MTU of 1500.

struct DatagramHeader {
  std::array<char, 3> magic_and_version{'F', 'L', 6};
  std::uint8_t type = kRecordsType;
  std::uint32_t checksum = 0;
  std::uint64_t stream_hash = 0;
  std::array<unsigned char, 12> tag{};
  std::uint16_t body_size = 40;
  std::uint16_t flags = 0;
  std::uint64_t run_id = 0;
  std::uint32_t counter = 0;
  std::uint8_t key_id = 0;
  std::array<std::uint8_t, 19> envelope_zeros{};
  std::int64_t session_start_ns = 0;
  std::uint64_t sequence = 0;
  std::int64_t feed_time_ns = 0;
  std::uint32_t update_count = 0;
  std::array<std::uint8_t, 12> body_zeros{};
};
static_assert(sizeof(DatagramHeader) == 104);

[[nodiscard]] inline std::int64_t read_wall_clock_ns() {
  return std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
}

[[nodiscard]] inline std::uint32_t compute_checksum(const void* datagram, std::size_t size) noexcept {
  std::uint32_t first_word = 0;
  std::memcpy(&first_word, datagram, sizeof first_word);
  return static_cast<std::uint32_t>(XXH3_64bits(static_cast<const char*>(datagram) + 8, size - 8)) ^ first_word;
}

// With TEST_KEY of tests/support/envelope.py. A publisher refuses what a failed call of OpenSSL leaves.
class DatagramSealer {
 public:
  explicit DatagramSealer(const std::string& stream) {
    for (const unsigned char byte : stream) stream_hash_ = (stream_hash_ ^ byte) * 0x100000001B3ULL;
    std::array<unsigned char, 32> secret{};
    std::iota(secret.begin(), secret.end(), 0);
    const std::string label = "furlong-feed:" + stream;
    std::array<unsigned char, 32> digest{};
    HMAC(EVP_sha256(), secret.data(), secret.size(), reinterpret_cast<const unsigned char*>(label.data()), label.size(),
         digest.data(), nullptr);
    key_id_ = digest[16] % 255 + 1;
    EVP_EncryptInit_ex(cipher_.get(), EVP_aes_128_gcm(), nullptr, digest.data(), nullptr);
    std::random_device device;
    run_id_ = std::uniform_int_distribution<std::uint64_t>()(device);
  }

  // Completes `header`, and writes it before the updates of `datagram`.
  void seal_datagram(DatagramHeader header, unsigned char* datagram, int size) {
    header.stream_hash = stream_hash_;
    header.run_id = run_id_;
    header.counter = ++counter_;
    header.key_id = key_id_;
    std::memcpy(datagram, &header, sizeof header);
    int output_size = 0;
    EVP_EncryptInit_ex(cipher_.get(), nullptr, nullptr, nullptr, datagram + 32);
    EVP_EncryptUpdate(cipher_.get(), nullptr, &output_size, datagram, 4);
    EVP_EncryptUpdate(cipher_.get(), nullptr, &output_size, datagram + 28, size - 28);
    EVP_EncryptFinal_ex(cipher_.get(), nullptr, &output_size);
    EVP_CIPHER_CTX_ctrl(cipher_.get(), EVP_CTRL_GCM_GET_TAG, 12, datagram + 16);
    const std::uint32_t checksum = compute_checksum(datagram, size);
    std::memcpy(datagram + 4, &checksum, sizeof checksum);
  }

 private:
  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> cipher_{EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free};
  std::uint64_t stream_hash_ = 0xCBF29CE484222325ULL;
  std::uint64_t run_id_ = 0;
  std::uint32_t counter_ = 0;
  std::uint8_t key_id_ = 0;
};

inline void check_call(bool has_succeeded, const std::string& description) {
  if (!has_succeeded) throw std::system_error(errno, std::generic_category(), description);
}

[[nodiscard]] inline sockaddr_in parse_endpoint(const std::string& text) {
  const std::size_t colon = text.find(':');
  sockaddr_in endpoint{.sin_family = AF_INET, .sin_port = htons(std::stoi(text.substr(colon + 1)))};
  if (inet_pton(AF_INET, text.substr(0, colon).c_str(), &endpoint.sin_addr) != 1) {
    throw std::invalid_argument("expected ADDRESS:PORT, got " + text);
  }
  return endpoint;
}

}  // namespace audit
