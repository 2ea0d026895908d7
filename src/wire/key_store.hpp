#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "wire/gmac.hpp"

namespace furlong {

using SecretKey = std::array<std::byte, 32>;  // A line of a key file.

// Both use the kernel's generator, and end the process if it fails.
[[nodiscard]] SecretKey generate_secret_key() noexcept;
[[nodiscard]] std::uint64_t generate_run_id() noexcept;

// Each purpose and stream has its own key, so no datagram is valid for another.
inline constexpr std::string_view kClusterKeyPurpose = "furlong-cluster";
inline constexpr std::string_view kFeedKeyPurpose = "furlong-feed";

struct DatagramKey {
  std::uint8_t id;  // Not 0. Two keys can share it.
  Gmac gmac;
};

// The keys of one purpose, which all threads of a process share. The first is used for sending, and all are accepted.
// It reads them at their first use, so that a process that sends and receives nothing needs no access to them.
class KeyStore {
 public:
  // read_keys returns at least one key, or throws.
  KeyStore(std::string_view purpose, std::string_view stream, std::function<std::vector<SecretKey>()> read_keys);

  // Throws what read_keys throws.
  [[nodiscard]] std::vector<DatagramKey> make_keys();
  // Does nothing before the first use. If read_keys throws, the keys stay.
  void reload_keys();
  // It changes when the keys do.
  [[nodiscard]] std::uint64_t get_version() const noexcept { return version_.load(std::memory_order_relaxed); }

 private:
  std::string label_;
  std::function<std::vector<SecretKey>()> read_keys_;
  std::mutex mutex_;  // Guards secrets_ and changes of version_.
  std::vector<SecretKey> secrets_;
  std::atomic<std::uint64_t> version_{0};
};

// One thread's copy of a store's keys. Without a store it has none.
class KeyCache {
 public:
  // Throws what the store throws.
  explicit KeyCache(std::shared_ptr<KeyStore> store) : store_(std::move(store)) {
    if (store_) copy_keys();
  }

  // It allocates only after a reload has changed the keys.
  [[nodiscard]] std::span<DatagramKey> get_keys() noexcept {
    if (store_ && store_->get_version() != version_) [[unlikely]]
      copy_keys();
    return keys_;
  }

 private:
  void copy_keys() {
    version_ = store_->get_version();
    keys_ = store_->make_keys();
  }

  std::shared_ptr<KeyStore> store_;
  std::uint64_t version_ = 0;
  std::vector<DatagramKey> keys_;
};

}  // namespace furlong
