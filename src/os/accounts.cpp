#include "os/accounts.hpp"

#include <grp.h>
#include <pwd.h>

#include <vector>

namespace furlong {
namespace {

// `field` of the entry that `query`, such as getpwuid_r, finds for `key`.
template <typename Result, typename Key, typename Entry, typename Field>
std::optional<Result> find_field(int (*query)(Key, Entry*, char*, std::size_t, Entry**), Key key, Field Entry::*field) {
  Entry entry{};
  Entry* result = nullptr;
  std::vector<char> buffer(std::size_t{1} << 20U);
  query(key, &entry, buffer.data(), buffer.size(), &result);
  return result != nullptr ? std::optional<Result>(entry.*field) : std::nullopt;
}

}  // namespace

std::string get_user_name(uid_t user_id) {
  return find_field<std::string>(getpwuid_r, user_id, &passwd::pw_name).value_or(std::to_string(user_id));
}

std::string get_group_name(gid_t group_id) {
  return find_field<std::string>(getgrgid_r, group_id, &group::gr_name).value_or(std::to_string(group_id));
}

std::optional<gid_t> find_group_by_name(const std::string& name) {
  return find_field<gid_t>(getgrnam_r, name.c_str(), &group::gr_gid);
}

}  // namespace furlong
