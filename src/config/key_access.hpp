#pragma once

#include <sys/types.h>

#include "protocol/cluster_config.hpp"

// Every holder of a key can forge any price, so the users who may read a stream must not be able to read its keys.
namespace furlong {

// Throws ConfigError if the mode or the access control list of one of the stream's key files lets reader_group_id read
// or write it. A file that this host lacks is no error.
void require_private_keys(const ClusterConfig& cluster, gid_t reader_group_id);
// The same for the group that a segment of this process gets.
void require_private_keys(const ClusterConfig& cluster);

}  // namespace furlong
