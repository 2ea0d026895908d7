#pragma once

#include <sys/types.h>

#include <optional>
#include <string>

// The user and group databases.
namespace furlong {

// An id without an entry has its decimal value as its name.
[[nodiscard]] std::string get_user_name(uid_t user_id);
[[nodiscard]] std::string get_group_name(gid_t group_id);

[[nodiscard]] std::optional<gid_t> find_group_by_name(const std::string& name);

}  // namespace furlong
