#pragma once

#include <memory>
#include <optional>
#include <string>

#include "core/counters.hpp"
#include "node/config.hpp"

namespace prometheus {
class Collectable;
class Exposer;
}  // namespace prometheus

namespace furlong {

// kPublisher or kReceiver.
[[nodiscard]] inline Role get_writer_role(const HostConfig& host) noexcept {
  return host.is_publisher ? Role::kPublisher : Role::kReceiver;
}

// The TCP endpoint on which the daemon with `role` serves /metrics. Empty if metrics are disabled.
[[nodiscard]] std::optional<Endpoint> get_metrics_endpoint(const MetricsConfig& metrics, const HostConfig& host,
                                                           Role role);

// Serves one daemon's counters to Prometheus, and with a writer's also those of the host's readers. Each scrape reads
// the host's statistics files, so the exporter may be in another process than the daemon.
class MetricsExporter {
 public:
  // Starts threads. Throws std::runtime_error if metrics are disabled or the port is not available.
  MetricsExporter(const Config& config, const HostConfig& host, Role role);
  MetricsExporter(const MetricsExporter&) = delete;
  MetricsExporter& operator=(const MetricsExporter&) = delete;
  ~MetricsExporter();

 private:
  std::shared_ptr<prometheus::Collectable> collector_;
  std::unique_ptr<prometheus::Exposer> exposer_;
};

}  // namespace furlong
