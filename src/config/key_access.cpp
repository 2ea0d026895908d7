#include "config/key_access.hpp"

#include <endian.h>
#include <fmt/format.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <sys/stat.h>
#include <unistd.h>

#include "config/key_file.hpp"
#include "core/unaligned.hpp"
#include "os/accounts.hpp"

namespace furlong {
namespace {

bool has_group_access(const std::string& path, gid_t group_id) {
  struct stat status {};
  // With an access control list, the mode's group bits are the mask of its group entries.
  if (stat(path.c_str(), &status) != 0 || (status.st_mode & (S_IRGRP | S_IWGRP)) == 0) return false;
  const std::vector<std::byte> list = read_access_control_list(path);
  if (list.empty()) return status.st_gid == group_id;
  for (std::size_t offset = sizeof(posix_acl_xattr_header); offset + sizeof(posix_acl_xattr_entry) <= list.size();
       offset += sizeof(posix_acl_xattr_entry)) {
    const auto entry = read_unaligned<posix_acl_xattr_entry>(list, offset);
    const bool is_of_group = (le16toh(entry.e_tag) == ACL_GROUP_OBJ && status.st_gid == group_id) ||
                             (le16toh(entry.e_tag) == ACL_GROUP && le32toh(entry.e_id) == group_id);
    if (is_of_group && (le16toh(entry.e_perm) & (ACL_READ | ACL_WRITE)) != 0) return true;
  }
  return false;
}

}  // namespace

void require_private_keys(const ClusterConfig& cluster, gid_t reader_group_id) {
  for (const std::string& path : {cluster.key_path, cluster.feed_key_path}) {
    if (path.empty() || !has_group_access(path, reader_group_id)) continue;
    throw ConfigError(
        fmt::format("{0}: the readers' group={1} has access to the key file, and could forge prices with it; make the "
                    "daemons' user its "
                    "owner, run `chmod 400 {0}`, and then rotate the key as docs/authentication.md describes",
                    path, get_group_name(reader_group_id)));
  }
}

void require_private_keys(const ClusterConfig& cluster) {
  // The segment's creation reports a group that does not exist.
  if (const std::optional<gid_t> group_id =
          cluster.segment_group.empty() ? getegid() : find_group_by_name(cluster.segment_group)) {
    require_private_keys(cluster, *group_id);
  }
}

}  // namespace furlong
