#include "wire/gmac.hpp"

#include <gtest/gtest.h>
#include <openssl/evp.h>

#include <algorithm>
#include <random>
#include <vector>

namespace furlong {
namespace {

const unsigned char* get_data(const auto& bytes) { return reinterpret_cast<const unsigned char*>(bytes.data()); }

// The standard interface, which a sender in any language has.
Tag compute_gcm_tag(const AesKey& key, Gmac::Nonce nonce, std::span<const std::byte> bytes) {
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> cipher(EVP_CIPHER_CTX_new(),
                                                                               EVP_CIPHER_CTX_free);
  Tag tag{};
  int size = 0;
  EXPECT_TRUE(EVP_EncryptInit_ex(cipher.get(), EVP_aes_128_gcm(), nullptr, get_data(key), get_data(nonce)) &&
              EVP_EncryptUpdate(cipher.get(), nullptr, &size, get_data(bytes), static_cast<int>(bytes.size())) &&
              EVP_EncryptFinal_ex(cipher.get(), nullptr, &size) &&
              EVP_CIPHER_CTX_ctrl(cipher.get(), EVP_CTRL_GCM_GET_TAG, static_cast<int>(tag.size()), tag.data()));
  return tag;
}

TEST(Gmac, TagIsThatOfAesGcmWithoutPlaintextForAnyParts) {
  std::mt19937 random(1);
  const auto draw_byte = [&] { return std::byte(random()); };
  AesKey key;
  std::ranges::generate(key, draw_byte);
  Gmac gmac(key);
  for (std::size_t size = 1; size < 2000; size += 1 + size / 50) {
    std::array<std::byte, Gmac::kNonceSize> nonce{};
    std::vector<std::byte> bytes(size);
    std::ranges::generate(nonce, draw_byte);
    std::ranges::generate(bytes, draw_byte);
    const std::size_t first_size = random() % size;
    Tag tag = gmac.compute_tag(nonce, {std::span(bytes).first(first_size), std::span(bytes).subspan(first_size)});
    ASSERT_EQ(tag, compute_gcm_tag(key, nonce, bytes));
    EXPECT_TRUE(gmac.verify_tag(nonce, {bytes}, tag));
    tag[size % tag.size()] ^= std::byte{1};
    EXPECT_FALSE(gmac.verify_tag(nonce, {bytes}, tag));
  }
}

}  // namespace
}  // namespace furlong
