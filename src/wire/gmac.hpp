#pragma once

#include <array>
#include <cstddef>
#include <initializer_list>
#include <memory>
#include <span>

namespace furlong {

using AesKey = std::array<std::byte, 16>;
using Tag = std::array<std::byte, 12>;

// AES-128-GMAC with a tag of 96 bits, from OpenSSL. One thread uses an object.
class Gmac {
 public:
  static constexpr std::size_t kNonceSize = 12;
  using Nonce = std::span<const std::byte, kNonceSize>;
  using Parts = std::initializer_list<std::span<const std::byte>>;

  // Throws std::runtime_error.
  explicit Gmac(const AesKey& key);
  Gmac(Gmac&&) noexcept;
  Gmac& operator=(Gmac&&) noexcept;
  ~Gmac();

  // Of the concatenated parts. Two tags of different content under one key and nonce allow forgeries.
  [[nodiscard]] Tag compute_tag(Nonce nonce, Parts parts) noexcept;
  // It compares in constant time.
  [[nodiscard]] bool verify_tag(Nonce nonce, Parts parts, const Tag& tag) noexcept;

 private:
  struct Contexts;
  std::unique_ptr<Contexts> contexts_;
};

}  // namespace furlong
