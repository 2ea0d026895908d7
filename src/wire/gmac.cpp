#include "wire/gmac.hpp"

#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/modes.h>

#include <cstdlib>
#include <stdexcept>

namespace furlong {
namespace {

const unsigned char* get_data(std::span<const std::byte> bytes) noexcept {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

// Before the first use of OpenSSL, which would otherwise free its state in exit, while the library's threads still run.
[[gnu::constructor]] void disable_openssl_cleanup() noexcept { OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr); }

void encrypt_block(const unsigned char* input, unsigned char* output, const void* cipher) noexcept {
  int size = 0;
  if (EVP_EncryptUpdate(static_cast<EVP_CIPHER_CTX*>(const_cast<void*>(cipher)), output, &size, input, 16) != 1)
    std::abort();  // A tag without its mask would reveal the hash key.
}

}  // namespace

// The GCM functions of modes.h take 120 ns less for each tag than EVP's (journal/authentication.md).
struct Gmac::Contexts {
  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> cipher{EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free};
  std::unique_ptr<GCM128_CONTEXT, decltype(&CRYPTO_gcm128_release)> mode{nullptr, CRYPTO_gcm128_release};
};

Gmac::Gmac(const AesKey& key) : contexts_(std::make_unique<Contexts>()) {
  auto& [cipher, mode] = *contexts_;
  if (cipher && EVP_EncryptInit_ex(cipher.get(), EVP_aes_128_ecb(), nullptr, get_data(key), nullptr) == 1) {
    mode.reset(CRYPTO_gcm128_new(cipher.get(), encrypt_block));
  }
  if (!mode) throw std::runtime_error("OpenSSL does not provide AES-128; check its configuration");
}

Gmac::Gmac(Gmac&&) noexcept = default;
Gmac& Gmac::operator=(Gmac&&) noexcept = default;
Gmac::~Gmac() = default;

Tag Gmac::compute_tag(Nonce nonce, Parts parts) noexcept {
  GCM128_CONTEXT* const mode = contexts_->mode.get();
  CRYPTO_gcm128_setiv(mode, get_data(nonce), nonce.size());
  for (const std::span<const std::byte> part : parts) CRYPTO_gcm128_aad(mode, get_data(part), part.size());
  Tag tag;
  CRYPTO_gcm128_tag(mode, reinterpret_cast<unsigned char*>(tag.data()), tag.size());
  return tag;
}

bool Gmac::verify_tag(Nonce nonce, Parts parts, const Tag& tag) noexcept {
  return CRYPTO_memcmp(compute_tag(nonce, parts).data(), tag.data(), tag.size()) == 0;
}

}  // namespace furlong
