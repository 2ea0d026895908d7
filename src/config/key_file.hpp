#pragma once

#include <string>
#include <vector>

#include "config/config.hpp"
#include "wire/key_store.hpp"

// A key file has one key a line, as 64 hexadecimal digits. The first is used for sending, and all are accepted.
// The word "pending" follows the last key from `furlong key add` until `furlong key promote`.
namespace furlong {

inline constexpr std::size_t kMaxKeyCount = 4;

// This user may not read the file.
class KeyAccessError : public ConfigError {
 public:
  using ConfigError::ConfigError;
};

struct KeyFile {
  std::vector<SecretKey> keys;  // 1 to kMaxKeyCount.
  bool is_last_pending = false;
};

// Throws ConfigError, also if every user has access to the file. No message has a key.
[[nodiscard]] KeyFile read_key_file(const std::string& path);

// In the format of the attribute system.posix_acl_access. Empty if the file has none. Throws std::system_error.
[[nodiscard]] std::vector<std::byte> read_access_control_list(const std::string& path);

// Both write the file completely or not at all, and throw std::system_error.
// Only its owner has access to the new file. An existing one is an error.
void create_key_file(const std::string& path, const std::vector<SecretKey>& keys);
// The file keeps its owner, group, permissions and access control list.
void replace_key_file(const std::string& path, const KeyFile& content);

}  // namespace furlong
