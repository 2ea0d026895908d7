#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "feed/feed_config.hpp"
#include "feed/feed_source.hpp"
#include "feed/files/file_io.hpp"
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
  kReplay,         // The whole file is checked first, and reading neither fails nor allocates.
  kEndlessReplay,  // The same, and the refresh cycle continues after the end.
  kConversion,     // The file is decoded while it is read.
};

// config.path, or the generator if that is empty, at the configured speed and with the configured refresh cycle.
[[nodiscard]] std::unique_ptr<Trace> make_trace(const FeedConfig& config, std::uint32_t max_instruments, TraceUse use);

// Plays that trace with the configured session id and start time.
[[nodiscard]] std::unique_ptr<PacedSource> make_paced_source(const FeedConfig& config, std::uint32_t max_instruments);

// Decodes a file of any supported format, which its first bytes identify. Reading throws at bad input.
[[nodiscard]] std::unique_ptr<Trace> open_trace(const InputFile& file, std::uint32_t max_instruments);

}  // namespace furlong
