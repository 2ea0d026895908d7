// Sends the live feed as docs/feeds.md describes it, and records when each part had been sent.

#include <netinet/udp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <deque>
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

constexpr std::int64_t kRepairRetentionNs = 2 * furlong::kSecondNs;
constexpr std::uint64_t kMaxRepairUpdateCount = 20'000;  // For one request, which delays the live feed.
constexpr std::size_t kBodyOffset = offsetof(DatagramHeader, session_start_ns);

volatile std::sig_atomic_t pending_signal = 0;

struct SentMessage {
  std::uint64_t sequence;
  std::uint64_t end_sequence;
  std::int64_t feed_time_ns;
};

// What a line needs to answer a request.
struct Session {
  const FeedModel& model;
  std::int64_t start_ns;
  std::int64_t min_feed_time_ns;            // Of every later message.
  const std::deque<SentMessage>& messages;  // The consecutive ones that can be repaired.
};

class Line {
 public:
  Line(const Options& options, std::size_t index)
      : destination_(parse_endpoint(options.destinations[index])),
        updates_per_datagram_(kUpdatesPerDatagram[index % 2]),
        flags_(options.offers_repair ? kOffersRepairFlag : 0),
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
                    std::span<const furlong::Update> updates, const sockaddr* requester = nullptr) {
    std::size_t size = 0;
    do {
      const auto part = updates.first(std::min(updates.size(), updates_per_datagram_));
      const DatagramHeader header{.flags = flags_,
                                  .session_start_ns = session_start_ns,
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
    const auto* address = requester != nullptr ? requester : reinterpret_cast<const sockaddr*>(&destination_);
    check_call(sendto(descriptor_, buffer_.data(), size, 0, address, sizeof destination_) >= 0 || errno == EINTR ||
                   errno == ENOBUFS || errno == EHOSTUNREACH,
               "sendto");
  }

  // A failure is the same as a lost request.
  void answer_requests(const Session& session) {
    std::array<std::uint64_t, 256> request{};
    sockaddr source{};
    for (socklen_t source_size = sizeof source;;) {
      const ssize_t size = recvfrom(descriptor_, request.data(), sizeof request, MSG_DONTWAIT, &source, &source_size);
      if (size < static_cast<ssize_t>(kBodyOffset)) return;
      const auto body = std::span(request).first(size / sizeof request[0]).subspan(kBodyOffset / sizeof request[0]);
      if ((request[0] >> 24 & 0xFF) == kRepairRequestType) {
        answer_repair_request(session, body, source);
      } else {
        const std::int64_t feed_time_ns = std::max(session.min_feed_time_ns, read_wall_clock_ns());
        send_reply(kClockReplyType, source,
                   std::array<std::uint64_t, 4>{body[0], body[1], static_cast<std::uint64_t>(session.start_ns),
                                                static_cast<std::uint64_t>(feed_time_ns)});
      }
    }
  }

 private:
  void send_reply(std::uint8_t type, const sockaddr& requester, std::span<const std::uint64_t> body) {
    DatagramHeader header{.type = type, .body_size = static_cast<std::uint16_t>(body.size_bytes()), .flags = flags_};
    std::memcpy(buffer_.data() + kBodyOffset, body.data(), body.size_bytes());
    std::memcpy(reinterpret_cast<char*>(&header) + kBodyOffset, body.data(),
                std::min(body.size_bytes(), sizeof header - kBodyOffset));
    sealer_.seal_datagram(header, buffer_.data(), static_cast<int>(kBodyOffset + body.size_bytes()));
    sendto(descriptor_, buffer_.data(), kBodyOffset + body.size_bytes(), 0, &requester, sizeof requester);
  }

  void answer_repair_request(const Session& session, std::span<const std::uint64_t> body, const sockaddr& requester) {
    const std::uint64_t cookie = mix_hash(std::bit_cast<std::array<std::uint64_t, 2>>(requester)[0], 1) | 1;
    std::array<std::uint64_t, 6> status{body[0], body[1], cookie};
    const bool has_messages = body[0] == static_cast<std::uint64_t>(session.start_ns) && !session.messages.empty();
    const std::uint64_t oldest_sequence = has_messages ? session.messages.front().sequence : furlong::kUnknownSequence;
    std::uint64_t sent_count = 0;
    for (const std::uint64_t range : body.subspan(body[2] == cookie ? status.size() : body.size())) {
      const std::uint64_t first = body[3] + (range & 0xFFFF'FFFF);
      const std::uint64_t end = first + (range >> 32);
      if (first < oldest_sequence && status[4] == 0) {
        status[3] = first;
        status[4] = std::min(end, oldest_sequence) - first;
      }
      auto message = std::ranges::upper_bound(session.messages, first, {}, &SentMessage::end_sequence);
      for (; has_messages && message != session.messages.end() && message->sequence < end &&
             sent_count < kMaxRepairUpdateCount;
           ++message) {
        std::vector<furlong::Update> updates;
        for (std::uint64_t sequence = message->sequence; sequence < message->end_sequence; ++sequence) {
          updates.push_back(session.model.make_update(session.start_ns, sequence));
        }
        send_message(session.start_ns, message->sequence, message->feed_time_ns, updates, &requester);
        sent_count += updates.size();
        status[5] += (updates.size() + updates_per_datagram_ - 1) / updates_per_datagram_;
      }
    }
    send_reply(kRepairStatusType, requester, status);
  }

  sockaddr_in destination_;
  std::size_t updates_per_datagram_;
  std::uint16_t flags_;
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
  std::deque<SentMessage> messages;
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
    if (!messages.empty() && messages.back().end_sequence != sequence) messages.clear();
    if (!updates.empty()) messages.push_back({sequence, sequence + updates.size(), feed_time_ns});
    while (!messages.empty() && messages.front().feed_time_ns < feed_time_ns - kRepairRetentionNs) messages.pop_front();
    for (Line& line : lines) line.answer_requests({model, session_start_ns, feed_time_ns, messages});
    sequence += updates.size();
    sent_count += updates.size();
    next_send_ns = updates.size() == kMaxMessageUpdates ? 0 : now_ns + interval_ns;
  }
  log.write_entry();
  std::cout << "sent_count " << sent_count << " duration_ns " << furlong::get_time_ns() - first_start_ns << '\n';
}

}  // namespace audit
