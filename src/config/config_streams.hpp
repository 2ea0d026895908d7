#pragma once

#include <span>

#include "config/config_hosts.hpp"

// What is particular to the [[streams]] tables of a cluster file.
namespace furlong {

inline constexpr std::uint32_t kMaxStreamNumber = 255;

// One for each partition of `table`'s stream: `table` with the keys of its [streams.partition.INDEX].
[[nodiscard]] std::vector<ConfigTable> list_partition_tables(ConfigTable table);
[[nodiscard]] PartitionRule read_partition_rule(ConfigTable& table);
// Gives a partition its own lines and session file. `table` is its [feed].
void adapt_partition_feed(const ConfigTable& table, Config& config);

// Reads the name and the number, and sets the groups and ports that follow from the number. `config` has the file's,
// and the partition's rule and index.
void read_stream_identity(ConfigTable& table, Config& config);

// Sets config.cluster.hosts to those of `hosts` that take the stream, with their roles and settings in it.
void read_stream_hosts(ConfigTable& table, std::span<const FileHost> hosts, Config& config);

// The default depends on the number of streams that share a receiver's thread with the stream.
void read_batch_intervals(std::span<ConfigTable> stream_tables, ClusterFile& file);

// Rejects what two streams must not have in common, and hosts' settings that fit no stream.
void validate_streams(std::span<ConfigTable> stream_tables, std::span<ConfigTable> host_tables,
                      std::span<const FileHost> hosts, const ClusterFile& file);

}  // namespace furlong
