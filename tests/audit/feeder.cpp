// Sends the live feed as docs/feeds.md describes it, and records when each part had been sent.

#include <netinet/udp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <fstream>
#include <iostream>
#include <span>
#include <thread>

#include "commands.hpp"
#include "live_feed.hpp"
#include "records.hpp"

namespace audit {
namespace {

constexpr std::size_t kMaxMessageUpdates = 1400;  // One send has at most 64 datagrams and 64 KiB.
constexpr std::array<std::size_t, 2> kUpdatesPerDatagram{kMaxDatagramUpdateCount,
                                                         31};          // The lines divide the updates differently.
constexpr std::int64_t kMaxLatenessNs = 20 * furlong::kMillisecondNs;  // Beyond it, the schedule is postponed.
constexpr std::uint64_t kOmittedUpdateCount = 5000;

volatile std::sig_atomic_t pending_signal = 0;

class Line {
 public:
  Line(const Options& options, std::size_t index)
      : destination_(parse_endpoint(options.destinations[index])),
        updates_per_datagram_(kUpdatesPerDatagram[index % 2]),
        sealer_(options.stream),
        descriptor_(socket(AF_INET, SOCK_DGRAM, 0)) {
    const sockaddr_in source = parse_endpoint(options.source_address + ":0");
    const int segment_size = sizeof(DatagramHeader) + updates_per_datagram_ * sizeof(furlong::Update);
    check_call(bind(descriptor_, reinterpret_cast<const sockaddr*>(&source), sizeof source) == 0,
               "bind " + options.source_address);
    check_call(setsockopt(descriptor_, SOL_UDP, UDP_SEGMENT, &segment_size, sizeof segment_size) == 0, "UDP_SEGMENT");
  }

  // Without updates it sends a heartbeat.
  void send_message(std::int64_t session_start_ns, std::uint64_t sequence, std::int64_t feed_time_ns,
                    std::span<const furlong::Update> updates) {
    std::size_t size = 0;
    do {
      const auto part = updates.first(std::min(updates.size(), updates_per_datagram_));
      const DatagramHeader header{.session_start_ns = session_start_ns,
                                  .sequence = sequence,
                                  .feed_time_ns = feed_time_ns,
                                  .update_count = static_cast<std::uint32_t>(part.size())};
      unsigned char* datagram = buffer_.data() + size;
      std::memcpy(datagram + sizeof header, part.data(), part.size_bytes());
      sealer_.seal_datagram(header, datagram, static_cast<int>(sizeof header + part.size_bytes()));
      size += sizeof header + part.size_bytes();
      sequence += part.size();
      updates = updates.subspan(part.size());
    } while (!updates.empty());
    const auto* address = reinterpret_cast<const sockaddr*>(&destination_);
    check_call(sendto(descriptor_, buffer_.data(), size, 0, address, sizeof destination_) >= 0 || errno == EINTR ||
                   errno == ENOBUFS || errno == EHOSTUNREACH,
               "sendto");
  }

  // The feed time of a later message is at least min_feed_time_ns. A failure is the same as a lost probe.
  void answer_probes(std::int64_t session_start_ns, std::int64_t min_feed_time_ns) {
    constexpr std::size_t kBodyOffset = offsetof(DatagramHeader, session_start_ns);
    sockaddr source{};
    for (socklen_t source_size = sizeof source;
         recvfrom(descriptor_, buffer_.data(), buffer_.size(), MSG_DONTWAIT, &source, &source_size) > 0;) {
      std::array<std::int64_t, 4> body{0, 0, session_start_ns, std::max(min_feed_time_ns, read_wall_clock_ns())};
      std::memcpy(body.data(), buffer_.data() + kBodyOffset, 2 * sizeof body[0]);
      DatagramHeader header{.type = kClockReplyType, .body_size = sizeof body};
      std::memcpy(reinterpret_cast<char*>(&header) + kBodyOffset, body.data(), sizeof body);
      sealer_.seal_datagram(header, buffer_.data(), kBodyOffset + sizeof body);
      sendto(descriptor_, buffer_.data(), kBodyOffset + sizeof body, 0, &source, source_size);
    }
  }

 private:
  sockaddr_in destination_;
  std::size_t updates_per_datagram_;
  DatagramSealer sealer_;
  int descriptor_;  // Closed at the exit of the process.
  std::vector<unsigned char> buffer_ = std::vector<unsigned char>(65536);
};

// Merges the messages of each resolution_ns into one entry, which can only make the checker's ages smaller.
class FeedLog {
 public:
  FeedLog(const std::string& path, std::int64_t resolution_ns) : resolution_ns_(resolution_ns) {
    file_.exceptions(std::ios::failbit | std::ios::badbit);
    file_.open(path, std::ios::binary);
  }

  void add_message(const FeedRecord& message) {
    if (message.session_id != entry_.session_id || message.time_ns - entry_start_ns_ > resolution_ns_) {
      write_entry();
      entry_ = message;
      entry_start_ns_ = message.time_ns;
    }
    entry_.time_ns = message.time_ns;
  }

  void write_entry() { file_.write(reinterpret_cast<const char*>(&entry_), sizeof entry_); }

 private:
  std::ofstream file_;
  std::int64_t resolution_ns_;
  std::int64_t entry_start_ns_ = 0;
  FeedRecord entry_{};
};

}  // namespace

void run_feeder(const Options& options) {
  for (const int number : {SIGTERM, SIGUSR1, SIGUSR2}) std::signal(number, [](int value) { pending_signal = value; });
  const FeedModel model(options.workload);
  std::vector<Line> lines;
  lines.reserve(options.destinations.size());
  for (std::size_t index = 0; index < options.destinations.size(); ++index) lines.emplace_back(options, index);
  FeedLog log(options.record_path, options.max_age_ns / 50);
  std::vector<furlong::Update> updates;
  updates.reserve(kMaxMessageUpdates);
  std::int64_t session_start_ns = read_wall_clock_ns();
  std::int64_t feed_time_ns = session_start_ns;
  std::uint64_t sequence = 1;
  std::uint64_t sent_count = 0;
  const std::int64_t first_start_ns = furlong::get_time_ns() + furlong::kSecondNs;  // Heartbeats come first.
  std::int64_t start_ns = first_start_ns;
  const std::int64_t interval_ns = options.max_age_ns / 50;
  for (std::int64_t next_send_ns = 0; pending_signal != SIGTERM;) {
    const std::int64_t now_ns = furlong::get_time_ns();
    if (now_ns < next_send_ns) {
      if (options.is_sleeping) std::this_thread::sleep_for(std::chrono::nanoseconds(next_send_ns - now_ns));
      continue;
    }
    feed_time_ns = std::max(feed_time_ns, read_wall_clock_ns());
    if (pending_signal == SIGUSR1) {
      sequence += kOmittedUpdateCount;
      pending_signal = 0;
    } else if (pending_signal == SIGUSR2) {
      session_start_ns = ++feed_time_ns;
      sequence = 1;
      start_ns = now_ns;
      pending_signal = 0;
    }
    start_ns = std::max(start_ns, now_ns - model.get_scheduled_time_ns(sequence) - kMaxLatenessNs);
    const auto session_id = static_cast<std::uint64_t>(session_start_ns);
    updates.clear();
    while (updates.size() < kMaxMessageUpdates &&
           start_ns + model.get_scheduled_time_ns(sequence + updates.size()) <= now_ns) {
      updates.push_back(model.make_update(session_id, sequence + updates.size()));
    }
    for (Line& line : lines) line.send_message(session_start_ns, sequence, feed_time_ns, updates);
    log.add_message({session_id, updates.empty() ? sequence : sequence + 1, furlong::get_time_ns()});
    for (Line& line : lines) line.answer_probes(session_start_ns, feed_time_ns);
    sequence += updates.size();
    sent_count += updates.size();
    next_send_ns = updates.size() == kMaxMessageUpdates ? 0 : now_ns + interval_ns;
  }
  log.write_entry();
  std::cout << "sent_count " << sent_count << " duration_ns " << furlong::get_time_ns() - first_start_ns << '\n';
}

}  // namespace audit
