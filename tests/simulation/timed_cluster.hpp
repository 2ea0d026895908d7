#pragma once

#include <deque>
#include <vector>

#include "simulation/host.hpp"

namespace furlong::simulation {

// A cluster at the real update rate, in steps of microseconds, for the duration and the cost of recovery. Threads take
// no time, and no reader checks the content. Host 0 publishes, and the next two serve recovery too.
class TimedCluster {
 public:
  static constexpr std::uint32_t kFirstPlainHost = 3;
  // An update has random values, and takes 2% to 7% more than this many bytes in a repair, with the headers.
  static constexpr std::uint64_t kUpdateSize = 20;

  struct Options {
    std::uint32_t host_count = 6;
    std::uint32_t instrument_count = 1000;
    std::uint64_t ring_slots = 1U << 16U;  // The reorder window has half as many.
    std::int64_t updates_per_second = 2'000'000;
    std::int64_t step_ns = 5 * kMicrosecondNs;
    std::int64_t one_way_delay_ns = 15 * kMicrosecondNs;
    std::int64_t max_age_ns = kMillisecondNs;
    TransportKind transport = TransportKind::kMulticast;
    std::function<void(ClusterConfig&)> adjust_config;  // Optional.
    std::int64_t site_delay_ns = 0;                     // One way, between hosts of different sites.
  };
  // The switch port that leads to one host.
  struct Link {
    double loss_probability = 0;  // Of each send.
    bool drops_live_group = false;
    bool drops_repair_group = false;
    std::int64_t extra_delay_ns = 0;
    double bytes_per_second = 0;  // 0: unlimited.
    std::int64_t max_queue_delay_ns = 0;
    std::uint64_t offered_size = 0;  // In bytes, with Ethernet, IP and UDP headers.
    std::int64_t busy_until_ns = 0;
    std::deque<Packet> packets;
  };
  // One host's output. A multicast passes it once.
  struct Uplink {
    double bytes_per_second = 0;  // 0: unlimited.
    std::int64_t max_queue_delay_ns = 0;
    std::int64_t extra_delay_ns = 0;           // With a limit. It must not decrease.
    std::size_t max_datagram_size = SIZE_MAX;  // It drops larger ones.
    std::int64_t busy_until_ns = 0;
    std::deque<Packet> packets;
  };
  // Of the worst host.
  struct Measurement {
    std::int64_t p999_age_ns = 0;  // Of its newest update, over the steps.
    double live_fraction = 1;
    std::int64_t last_stale_ns = 0;  // From the start of the measurement.
  };

  // Returns with every host live.
  explicit TimedCluster(const Options& options);

  Measurement run_for(std::int64_t duration_ns);
  void set_loss_probability(double probability);
  // Pauses every thread of the host.
  void stall_host(std::uint32_t host_index, std::int64_t duration_ns);
  [[nodiscard]] std::int64_t get_time_ns() const { return now_ns_; }
  [[nodiscard]] Host& get_host(std::uint32_t host_index) { return *hosts_[host_index]; }
  [[nodiscard]] std::uint64_t get_count(std::uint32_t host_index, Counter counter) const;
  [[nodiscard]] std::uint64_t get_total(Counter counter) const;
  [[nodiscard]] std::uint64_t get_recovery_size() const;  // Bytes of repairs and snapshots.

  std::vector<Link> links;  // By host index.
  std::vector<Uplink> uplinks;
  std::array<Link, 2> site_links;  // To the other sites, and to the publisher's. They replace `links`.
  std::int64_t updates_per_second = 0;
  bool is_feed_silent = false;
  std::vector<std::uint32_t> unmeasured_hosts;  // A Measurement leaves out these indexes.

 private:
  void step();
  void generate_feed();
  void send_packet(Packet packet);
  void enqueue_packet(Packet packet);

  Options options_;
  Random random_{1};
  ClusterConfig config_;
  Network network_;
  std::vector<std::unique_ptr<Host>> hosts_;
  std::int64_t now_ns_ = 0;
  std::int64_t update_credit_ = 0;  // In updates times kSecondNs.
  std::uint64_t update_count_ = 0;
};

}  // namespace furlong::simulation
