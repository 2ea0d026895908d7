#pragma once

#include "protocol/relay/fragment.hpp"

namespace furlong {

// Whether the receiver daemon of `host` runs a recovery server itself, because it has no role that does.
[[nodiscard]] inline bool is_peer_server(const ClusterConfig& config, const HostConfig& host) noexcept {
  return config.transport == TransportKind::kUnicast && can_forward(host) && !host.is_recovery;
}

[[nodiscard]] inline bool has_server(const ClusterConfig& config, const HostConfig& host) noexcept {
  return host.is_recovery || is_peer_server(config, host);
}

}  // namespace furlong
