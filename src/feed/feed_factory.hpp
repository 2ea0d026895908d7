#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "feed/feed_config.hpp"
#include "feed/feed_source.hpp"
#include "feed/files/open_files.hpp"
#include "feed/paced_source.hpp"
#include "metrics/counters.hpp"
#include "protocol/cluster_config.hpp"

namespace furlong {

// All of these throw std::invalid_argument for a bad configuration and std::runtime_error for a bad file or socket.

// The source of the publisher on `host`. A UDP source counts its datagrams in `counters`, which may be null
// and must otherwise outlive it.
[[nodiscard]] std::unique_ptr<FeedSource> make_feed_source(const FeedConfig& config, const ClusterConfig& cluster,
                                                           const HostConfig& host, Counters* counters = nullptr);

enum class TraceUse : std::uint8_t {
  kReplay,         // Unless it is a pipe, the whole file is checked first. Reading does not allocate.
  kEndlessReplay,  // The same, and the refresh cycle continues after the end.
  kConversion,     // The file is decoded while it is read.
};

// config.path, or the generator if that is empty, at the configured speed and with the configured refresh cycle.
// For a replay, max_age_ns is how long after its arrival time a message can be fresh.
[[nodiscard]] std::unique_ptr<Trace> make_trace(const FeedConfig& config, std::uint32_t max_instruments, TraceUse use,
                                                std::int64_t max_age_ns = 0);

// The ids of the input are below it. With partitions, they are those of the whole stream.
[[nodiscard]] std::uint32_t get_feed_id_limit(const FeedConfig& config, const ClusterConfig& cluster) noexcept;
// The part of make_trace that belongs to the stream or the partition of `cluster`.
[[nodiscard]] std::unique_ptr<Trace> make_stream_trace(const FeedConfig& config, const ClusterConfig& cluster,
                                                       TraceUse use);

// Like make_trace, for `files` instead of config.path. A conversion without a refresh cycle keeps a recording's
// snapshots.
[[nodiscard]] std::unique_ptr<Trace> make_file_trace(const FeedConfig& config, std::span<const InputFile> files,
                                                     FileOptions options, TraceUse use, std::int64_t max_age_ns = 0);

// Plays that trace with the configured start time.
[[nodiscard]] std::unique_ptr<PacedSource> make_paced_source(const FeedConfig& config, std::uint32_t max_instruments,
                                                             std::int64_t max_age_ns = 0);

}  // namespace furlong
