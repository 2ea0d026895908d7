#include "wire/gmac.hpp"

#include <gtest/gtest.h>
#include <openssl/evp.h>

#include <algorithm>
#include <random>
#include <string>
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

template <std::size_t Size>
std::array<std::byte, Size> parse_hex(std::string_view text) {
  std::array<std::byte, Size> bytes{};
  for (std::size_t index = 0; index < Size; ++index)
    bytes[index] = std::byte(std::stoi(std::string(text.substr(2 * index, 2)), nullptr, 16));
  return bytes;
}

// From gcmEncryptExtIV128.rsp of NIST's validation program.
TEST(Gmac, TagIsThatOfTheNistVector) {
  Gmac gmac(parse_hex<16>("77be63708971c4e240d1cb79e8d77feb"));
  EXPECT_EQ(
      gmac.compute_tag(parse_hex<12>("e0e00f19fed7ba0136a797f3"), {parse_hex<16>("7a43ec1d9c0a5a78a0b16533a6213cab")}),
      parse_hex<12>("209fcc8d3675ed938e9c7166"));
}

// Nettle shares no code with OpenSSL. The sizes end inside a block, and reach the loops for many blocks.
TEST(Gmac, TagIsThatOfNettleUpToTheLargestDatagram) {
  std::vector<std::byte> bytes(8948);
  for (std::size_t index = 0; index < bytes.size(); ++index) bytes[index] = std::byte(index % 251);
  const std::span<const std::byte> data = bytes;
  Gmac gmac(parse_hex<16>("000102030405060708090a0b0c0d0e0f"));
  for (const auto& [size, expected] : {std::pair(17U, "279f3081408d97017b977a8f"),
                                       {1448U, "f0e3f4ad7197ee86df5436f6"},
                                       {8948U, "34746d4c83123e46b8e65b24"}}) {
    EXPECT_EQ(gmac.compute_tag(data.first<12>(), {data.first(4), data.subspan(4, size - 4)}), parse_hex<12>(expected));
  }
}

}  // namespace
}  // namespace furlong
