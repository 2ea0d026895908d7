#include "config/key_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/limits.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <charconv>
#include <filesystem>
#include <optional>
#include <sstream>
#include <system_error>

#include "os/mapping.hpp"

namespace furlong {
namespace {

constexpr std::size_t kMaxFileSize = 4096;
constexpr std::string_view kPendingWord = "pending";
constexpr const char* kAccessControlAttribute = "system.posix_acl_access";

std::optional<SecretKey> parse_key(std::string_view text) {
  SecretKey key{};
  if (text.size() != 2 * key.size()) return std::nullopt;
  for (std::size_t index = 0; index < key.size(); ++index) {
    const char* const digits = text.data() + 2 * index;
    std::uint8_t value = 0;
    if (std::from_chars(digits, digits + 2, value, 16).ptr != digits + 2) return std::nullopt;
    key[index] = std::byte{value};
  }
  return key;
}

// An empty list removes the one that the file has inherited from its directory.
bool set_access_control_list(int descriptor, const std::vector<std::byte>& list) {
  if (!list.empty()) return fsetxattr(descriptor, kAccessControlAttribute, list.data(), list.size(), 0) == 0;
  return fremovexattr(descriptor, kAccessControlAttribute) == 0 || errno == ENODATA || errno == ENOTSUP;
}

// Writes a file beside `path`, and calls publish_file(descriptor, its path), which returns whether it succeeded.
template <typename PublishFile>
void write_key_file(const std::string& path, const KeyFile& content, PublishFile publish_file) {
  std::string text;
  for (const SecretKey& key : content.keys) text += fmt::format("{:02x}\n", fmt::join(key, ""));
  if (content.is_last_pending) text.insert(text.size() - 1, fmt::format(" {}", kPendingWord));
  std::string temporary_path = path + ".XXXXXX";
  const FileDescriptor file(mkostemp(temporary_path.data(), O_CLOEXEC));
  errno = file.is_open() ? ENOSPC : errno;  // For a short write.
  const bool is_written = file.is_open() && write(file.get(), text.data(), text.size()) == std::ssize(text) &&
                          fsync(file.get()) == 0 && publish_file(file.get(), temporary_path.c_str());
  const int error = errno;
  if (file.is_open()) unlink(temporary_path.c_str());
  if (!is_written) throw std::system_error(error, std::generic_category(), "cannot write the key file " + path);
}

}  // namespace

KeyFile read_key_file(const std::string& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  std::string text(kMaxFileSize + 1, '\0');
  struct stat status {};
  const ssize_t size =
      file.is_open() && fstat(file.get(), &status) == 0 ? read(file.get(), text.data(), text.size()) : -1;
  if (size < 0) {
    const int error = errno;
    const std::string message =
        fmt::format("{}: cannot read the key file: {}", path, std::generic_category().message(error));
    if (error == EACCES) throw KeyAccessError(message);
    throw ConfigError(message + (error == ENOENT ? "; copy the cluster's, or make one with `furlong key create`" : ""));
  }
  if ((status.st_mode & S_IRWXO) != 0) {
    throw ConfigError(fmt::format("{}: every user has access to the key file, with mode={:04o}; run `chmod o= {}`",
                                  path, status.st_mode & ALLPERMS, path));
  }
  text.resize(static_cast<std::size_t>(size));
  KeyFile content;
  std::vector<SecretKey>& keys = content.keys;
  std::istringstream words(text);
  for (std::string word; words >> word;) {
    content.is_last_pending = word == kPendingWord;
    if (content.is_last_pending) continue;
    const std::optional<SecretKey> key = parse_key(word);
    if (!key) throw ConfigError(fmt::format("{}: key {} is not 64 hexadecimal digits", path, keys.size() + 1));
    keys.push_back(*key);
  }
  if (keys.empty() || keys.size() > kMaxKeyCount || text.size() > kMaxFileSize) {
    throw ConfigError(fmt::format("{}: a key file has 1 to {} keys in at most {} bytes, found key_count={}", path,
                                  kMaxKeyCount, kMaxFileSize, keys.size()));
  }
  return content;
}

std::vector<std::byte> read_access_control_list(const std::string& path) {
  std::vector<std::byte> list(XATTR_SIZE_MAX);
  const ssize_t size = getxattr(path.c_str(), kAccessControlAttribute, list.data(), list.size());
  if (size < 0 && errno != ENODATA && errno != ENOTSUP) throw_errno("cannot read the access control list of " + path);
  list.resize(static_cast<std::size_t>(std::max<ssize_t>(size, 0)));
  return list;
}

void create_key_file(const std::string& path, const std::vector<SecretKey>& keys) {
  write_key_file(path, {keys},
                 [&](int /*descriptor*/, const char* new_path) { return link(new_path, path.c_str()) == 0; });
}

void replace_key_file(const std::string& path, const KeyFile& content) {
  const std::string target_path = std::filesystem::canonical(path);  // A symbolic link stays one.
  const std::vector<std::byte> list = read_access_control_list(target_path);
  write_key_file(target_path, content, [&](int descriptor, const char* new_path) {
    struct stat status {};
    return stat(target_path.c_str(), &status) == 0 && fchown(descriptor, status.st_uid, status.st_gid) == 0 &&
           set_access_control_list(descriptor, list) && fchmod(descriptor, status.st_mode & ACCESSPERMS) == 0 &&
           rename(new_path, target_path.c_str()) == 0;
  });
}

}  // namespace furlong
