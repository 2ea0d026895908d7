// The command line.
#pragma once

#include <furlong/publisher.hpp>

#include <vector>

#include "snapshot_client.hpp"

namespace itch {

inline constexpr std::string_view kUsage = R"(usage: itch_handler CONFIG OPTION...
  --host NAME                    This host in CONFIG. Optional if it has one publisher host.
  --line-a GROUP:PORT            Required. A MoldUDP64 multicast line.
  --line-b GROUP:PORT            Its second copy.
  --local-address ADDRESS        Required. Selects the interface of the lines.
  --request-server ADDRESS:PORT  Required. The re-request server.
  --snapshot-server ADDRESS:PORT A late start uses this GLIMPSE server, instead of requesting the whole session.
                                 The login is $GLIMPSE_USERNAME and $GLIMPSE_PASSWORD.
  --time-zone TZ                 The exchange's, in the format of $TZ. Default: US Eastern.
  --sleep                        Sleep instead of spinning while the feed is idle.
)";

struct Options {
  furlong::PublisherOptions publisher;
  std::vector<sockaddr_in> lines;
  in_addr local_address{};
  sockaddr_in request_server{};
  std::optional<SnapshotServer> snapshot_server;
  std::string time_zone = "EST5EDT,M3.2.0,M11.1.0";
  bool sleeps = false;
};

// Throws std::runtime_error for a missing, unknown or invalid argument.
Options parse_options(std::span<char* const> arguments);

}  // namespace itch
