#pragma once

#include <memory>

#include "protocol/delivery/sender_loop.hpp"
#include "protocol/membership/membership.hpp"
#include "protocol/recovery/recovery_loop.hpp"
#include "protocol/sites/gateway_state.hpp"

namespace furlong {

// What a gateway host sends, all of it from its own segment: live data, repairs and snapshots to the gateways that
// subscribe to it, and on a remote site the live data of that site. These are a publisher's Sender and a
// RecoveryServer, on other views of the cluster.
//
// Invariant: a remote gateway sends and announces nothing unless its LinkSelector has made it active.
class Gateway {
 public:
  struct Transports {
    Transport& link_sender;  // Port::kSender and Port::kRecovery of HostView::kLinkServer.
    Transport& link_server;
    Transport* site_sender = nullptr;  // On a remote site: Port::kSender and Port::kWriter of HostView::kSite.
    Transport* site_control = nullptr;
  };
  // The referenced objects must outlive the Gateway.
  struct Environment {
    Transports transports;
    SegmentView view;
    const TimeSource& clock;
    Counters& counters;  // Of the process. It writes only those that no Receiver does.
    GatewayState& state;
    std::uint64_t random_seed = 0;
  };

  // `cluster` has the view HostView::kCluster.
  Gateway(const ClusterConfig& cluster, const HostConfig& host, const Environment& environment);
  Gateway(const Gateway&) = delete;
  Gateway& operator=(const Gateway&) = delete;
  ~Gateway();

  // After a reload. `listed` has the hosts of all sites.
  void set_listed_hosts(const ListedHosts& listed);
  // One pass, which never blocks. Returns whether it did any work.
  bool poll();
  // While false, the thread may block on link_server for a few milliseconds.
  [[nodiscard]] bool is_sending() const noexcept;

 private:
  class OwnSegment;
  class SiteSource;

  void report_highest(const HighestKnown& highest) noexcept;

  HostConfig host_;
  Environment environment_;
  ClusterConfig link_config_;
  std::unique_ptr<Counters> link_counters_ = std::make_unique<Counters>();
  HostContext sender_context_;
  Sender link_sender_;
  SenderLoop sender_loop_;
  std::unique_ptr<OwnSegment> segment_;
  RecoveryServer link_server_;
  RecoveryLoop server_loop_;
  std::unique_ptr<SiteSource> site_;  // Null on the publishers' site.
  HighestKnown reported_;
};

}  // namespace furlong
