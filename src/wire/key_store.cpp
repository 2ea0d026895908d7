#include "wire/key_store.hpp"

#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <unistd.h>

#include <cstdlib>
#include <stdexcept>

#include "core/unaligned.hpp"

namespace furlong {
namespace {

template <typename Value>
Value generate_random_value() noexcept {
  Value value;
  if (getentropy(&value, sizeof(value)) != 0) std::abort();
  return value;
}

DatagramKey derive_key(const SecretKey& secret, const std::string& label) {
  std::array<std::byte, 32> digest{};
  if (HMAC(EVP_sha256(), secret.data(), secret.size(), reinterpret_cast<const unsigned char*>(label.data()),
           label.size(), reinterpret_cast<unsigned char*>(digest.data()), nullptr) == nullptr) {
    throw std::runtime_error("OpenSSL does not provide HMAC-SHA256; check its configuration");
  }
  return {static_cast<std::uint8_t>(std::to_integer<unsigned>(digest[sizeof(AesKey)]) % 255 + 1),
          Gmac(read_unaligned<AesKey>(digest))};
}

}  // namespace

SecretKey generate_secret_key() noexcept { return generate_random_value<SecretKey>(); }

std::uint64_t generate_run_id() noexcept { return generate_random_value<std::uint64_t>(); }

KeyStore::KeyStore(std::string_view purpose, std::string_view stream, std::function<std::vector<SecretKey>()> read_keys)
    : label_(std::string(purpose) + ":" + std::string(stream)), read_keys_(std::move(read_keys)) {}

std::vector<DatagramKey> KeyStore::make_keys() {
  std::unique_lock lock(mutex_);
  if (secrets_.empty()) secrets_ = read_keys_();
  const std::vector<SecretKey> secrets = secrets_;
  lock.unlock();
  std::vector<DatagramKey> keys;
  keys.reserve(secrets.size());
  for (const SecretKey& secret : secrets) keys.push_back(derive_key(secret, label_));
  return keys;
}

void KeyStore::reload_keys() {
  std::unique_lock lock(mutex_);
  if (secrets_.empty()) return;
  lock.unlock();  // A polling thread must not wait for the file.
  std::vector<SecretKey> secrets = read_keys_();
  lock.lock();
  if (secrets == secrets_) return;
  secrets_.swap(secrets);
  ++version_;
}

}  // namespace furlong
