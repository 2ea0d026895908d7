#pragma once

#include <memory>

#include "config/config.hpp"
#include "metrics/counters.hpp"
#include "node/running_file.hpp"

namespace furlong {

// kPublisher or kReceiver.
[[nodiscard]] inline Role get_writer_role(const HostConfig& host) noexcept {
  return host.is_publisher ? Role::kPublisher : Role::kReceiver;
}

// The TCP endpoint on which the daemon with `role` serves /metrics. Throws ConfigError if metrics are disabled.
[[nodiscard]] Endpoint get_metrics_endpoint(const Config& config, const HostConfig& host, Role role);

// Serves one daemon's counters to Prometheus, and with a writer's also those of the host's readers. Each scrape reads
// the host's statistics files, so the exporter may be in another process than the daemon. A receiver or a recovery
// server of a file with [[streams]] gets those of all of its streams in running_file, of which `config` is any.
//
// The server's threads run until the process exits, because stopping them takes up to two seconds, which would delay
// every restart. Throws std::runtime_error if metrics are disabled or the port is not available.
void start_metrics_exporter(const Config& config, const HostConfig& host, Role role,
                            std::shared_ptr<RunningFile> running_file = {});

}  // namespace furlong
