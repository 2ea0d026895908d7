// A feed handler that links the publishing library through its C API, in place of `furlong publisher`.

#include <furlong/furlong.h>
#include <furlong/clock.hpp>

#include <netinet/udp.h>
#include <sys/socket.h>

#include <csignal>
#include <cstring>
#include <fstream>
#include <memory>
#include <random>
#include <span>
#include <thread>

#include "commands.hpp"
#include "live_feed.hpp"

namespace audit {
namespace {

constexpr std::int64_t kHoldTimeoutNs = 20 * furlong::kMillisecondNs;
constexpr std::int64_t kWrongClockDurationNs = 300 * furlong::kMillisecondNs;
constexpr std::int64_t kStallDurationNs = 300 * furlong::kMillisecondNs;

volatile std::sig_atomic_t handler_signal = 0;

struct Datagram {
  DatagramHeader header;
  std::array<FurlongUpdate, kMaxSnapshotUpdateCount> updates;
};

// Holds the datagrams of one receive call. The others wait in the socket.
class LineReader {
 public:
  LineReader(const std::string& endpoint_text, bool is_unbatched)
      : descriptor_(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0)), is_unbatched_(is_unbatched) {
    check_call(descriptor_ >= 0, "socket");
    const sockaddr_in endpoint = parse_endpoint(endpoint_text);
    const int buffer_bytes = 64 << 20;
    for (const int option : {SO_RCVBUF, SO_RCVBUFFORCE}) {
      setsockopt(descriptor_, SOL_SOCKET, option, &buffer_bytes, sizeof buffer_bytes);
    }
    // One system call for each datagram of both lines would take a whole core at 10M updates/s.
    const int is_enabled = 1;
    setsockopt(descriptor_, SOL_UDP, UDP_GRO, &is_enabled, sizeof is_enabled);
    check_call(bind(descriptor_, reinterpret_cast<const sockaddr*>(&endpoint), sizeof endpoint) == 0,
               "bind " + endpoint_text);
    if (!IN_MULTICAST(ntohl(endpoint.sin_addr.s_addr))) return;
    const ip_mreq request{.imr_multiaddr = endpoint.sin_addr};
    check_call(setsockopt(descriptor_, IPPROTO_IP, IP_ADD_MEMBERSHIP, &request, sizeof request) == 0,
               "join " + endpoint_text);
  }

  // Null if the line has no valid datagram. The result stays the same until release_message.
  const FurlongFeedBatch* peek_message() {
    while (!has_message_) {
      if (unread_bytes_.empty() && !receive_datagrams()) return nullptr;
      if (!parse_datagram()) {
        skip_datagram();
        continue;
      }
      header_ = datagram_.header;
      updates_.clear();
      do {
        updates_.insert(updates_.end(), datagram_.updates.begin(),
                        datagram_.updates.begin() + datagram_.header.update_count);
        skip_datagram();
      } while (!is_unbatched_ && parse_datagram() && continues_message(datagram_.header));
      has_message_ = true;
      message_ = {header_.session_start_ns, header_.sequence, header_.feed_time_ns,
                  empty_time_ns_,           updates_.data(),  updates_.size()};
    }
    return &message_;
  }

  [[nodiscard]] bool is_snapshot() const { return header_.type == kSnapshotType; }

  // No later than the arrival of any message that this line has yet to supply.
  [[nodiscard]] std::int64_t get_empty_time_ns() const { return empty_time_ns_; }

  void release_message() { has_message_ = false; }

 private:
  // Copies the first unread datagram to datagram_. False if there is none, or it is invalid.
  bool parse_datagram() {
    const std::size_t size = std::min(unread_bytes_.size(), datagram_size_);
    if (size < sizeof(DatagramHeader) || size > sizeof datagram_) return false;
    std::memcpy(&datagram_, unread_bytes_.data(), size);
    const DatagramHeader& header = datagram_.header;
    return size == sizeof header + header.update_count * sizeof(FurlongUpdate) &&
           header.magic_and_version == DatagramHeader{}.magic_and_version &&
           (header.type == kRecordsType || header.type == kSnapshotType) &&
           header.checksum == compute_checksum(&datagram_, size);
  }

  void skip_datagram() { unread_bytes_ = unread_bytes_.subspan(std::min(unread_bytes_.size(), datagram_size_)); }

  // One send of the feeder is published in one call, so that this parsing overlaps with a standby's other thread.
  [[nodiscard]] bool continues_message(const DatagramHeader& header) const {
    return !is_snapshot() && header.type == header_.type && header.session_start_ns == header_.session_start_ns &&
           header.feed_time_ns == header_.feed_time_ns && header.sequence == header_.sequence + updates_.size();
  }

  bool receive_datagrams() {
    iovec vector{buffer_.data(), buffer_.size()};
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
    msghdr header{.msg_iov = &vector, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
    const std::int64_t now_ns = furlong::get_time_ns();
    const ssize_t size = recvmsg(descriptor_, &header, 0);
    if (size < 0) {
      empty_time_ns_ = now_ns;
      return false;
    }
    int segment_size = static_cast<int>(size);
    if (const cmsghdr* entry = CMSG_FIRSTHDR(&header))
      std::memcpy(&segment_size, CMSG_DATA(entry), sizeof segment_size);
    datagram_size_ = segment_size;
    unread_bytes_ = std::span(buffer_).first(size);
    return true;
  }

  int descriptor_;  // Closed at the exit of the process.
  bool is_unbatched_;
  std::vector<char> buffer_ = std::vector<char>(65536);
  std::span<const char> unread_bytes_;  // Of buffer_.
  std::size_t datagram_size_ = 0;       // Of each but the last in it.
  std::int64_t empty_time_ns_ = furlong::get_time_ns();
  Datagram datagram_{};
  DatagramHeader header_;  // Of the first datagram of message_.
  std::vector<FurlongUpdate> updates_;
  FurlongFeedBatch message_{};
  bool has_message_ = false;
};

// Publishes both copies of every message, and leaves repeats and sessions to the library. It only delays a message
// after a hole until the other line has passed the hole too, or for kHoldTimeoutNs.
class FeedHandler {
 public:
  explicit FeedHandler(const Options& options)
      : publisher_(open_publisher(options), &furlong_publisher_close),
        lines_{LineReader(options.destinations.at(0), options.is_unbatched),
               LineReader(options.destinations.at(1), options.is_unbatched)},
        is_sleeping_(options.is_sleeping) {
    const bool joins_late = std::minstd_rand(furlong::get_time_ns())() % 3 == 0;
    if (!options.rewind_path.empty() && !joins_late) rewind_session(options.rewind_path);
  }

  void run_until_stopped() {
    for (int number = 0; number != SIGINT && number != SIGTERM; publish_next_messages()) {
      if (furlong_publisher_is_segment_removed(publisher_.get())) throw std::runtime_error("the segment was removed");
      number = handler_signal;
      if (number == 0) continue;
      handler_signal = 0;
      if (number == SIGUSR1 || number == SIGTERM) hand_over();
      if (number == SIGUSR2) wrong_clock_end_ns_ = furlong::get_time_ns() + kWrongClockDurationNs;
      if (number == SIGRTMIN) hide_backlog();
    }
  }

 private:
  static FurlongPublisher* open_publisher(const Options& options) {
    FurlongError error;
    FurlongPublisher* publisher = furlong_publisher_open_stream(options.config_path.c_str(), options.stream.c_str(),
                                                                options.host.c_str(), &error);
    if (publisher == nullptr) throw std::runtime_error(error.message);
    return publisher;
  }

  // Stops at a bad checksum, because the feeder may truncate the file meanwhile.
  void rewind_session(const std::string& path) {
    std::ifstream file(path, std::ios::binary);
    const std::int64_t request_time_ns = furlong::get_time_ns();
    Datagram datagram{};
    DatagramHeader& header = datagram.header;
    while (file.read(reinterpret_cast<char*>(&header), sizeof header)) {
      const std::size_t size = header.update_count * sizeof(FurlongUpdate);
      if (size > sizeof datagram.updates ||
          !file.read(reinterpret_cast<char*>(datagram.updates.data()), static_cast<std::streamsize>(size)) ||
          header.checksum != compute_checksum(&datagram, sizeof header + size)) {
        return;
      }
      publish_message({header.session_start_ns, header.sequence, header.feed_time_ns, request_time_ns,
                       datagram.updates.data(), header.update_count});
    }
  }

  // One in four is loaded without asking, so the library also gets snapshots that it must refuse.
  void load_snapshot_if_needed(const FurlongFeedBatch& message) {
    if (++snapshot_count_ % 4 != 0 && !furlong_publisher_needs_snapshot(publisher_.get())) return;
    const FurlongFeedSnapshot snapshot{message.session_start_ns, message.first_sequence, message.updates,
                                       message.update_count};
    furlong_publisher_load_snapshot(publisher_.get(), &snapshot);
  }

  // Stalls, and then passes the time at which it reads each message as its arrival time.
  void hide_backlog() {
    std::this_thread::sleep_for(std::chrono::nanoseconds(kStallDurationNs));
    dequeue_time_end_ns_ = furlong::get_time_ns() + kStallDurationNs;
  }

  void hand_over() {
    furlong_publisher_request_handover(publisher_.get());
    const std::int64_t deadline_ns = furlong::get_time_ns() + furlong::kSecondNs;
    while (furlong_publisher_is_active(publisher_.get()) && furlong::get_time_ns() < deadline_ns) {
      publish_next_messages();
    }
  }

  [[nodiscard]] bool must_hold(const FurlongFeedBatch& message, LineReader& other_line) const {
    if (message.first_sequence <= (message.session_start_ns == session_start_ns_ ? next_sequence_ : 1)) return false;
    const std::int64_t now_ns = furlong::get_time_ns();
    const FurlongFeedBatch* other = other_line.peek_message();
    return other != nullptr ? other->first_sequence < message.first_sequence
                            : now_ns - message.arrival_time_ns < kHoldTimeoutNs;
  }

  void publish_next_messages() {
    bool has_published = false;
    for (std::size_t index = 0; index < lines_.size(); ++index) {
      const FurlongFeedBatch* message = lines_[index].peek_message();
      if (message == nullptr || must_hold(*message, lines_[1 - index])) continue;
      if (lines_[index].is_snapshot()) {
        load_snapshot_if_needed(*message);
      } else {
        FurlongFeedBatch batch = *message;
        batch.arrival_time_ns = std::min(batch.arrival_time_ns, lines_[1 - index].get_empty_time_ns());
        publish_message(batch);
      }
      lines_[index].release_message();
      has_published = true;
    }
    if (!furlong_publisher_poll(publisher_.get()) && !has_published && is_sleeping_) {
      std::this_thread::sleep_for(std::chrono::microseconds(100));
    }
  }

  void publish_message(FurlongFeedBatch message) {
    const std::uint64_t end_sequence = message.first_sequence + message.update_count;
    const bool is_restart = message.session_start_ns != session_start_ns_ || message.first_sequence == 1;
    next_sequence_ = is_restart ? end_sequence : std::max(next_sequence_, end_sequence);
    session_start_ns_ = message.session_start_ns;
    if (message.arrival_time_ns < dequeue_time_end_ns_) message.arrival_time_ns = furlong::get_time_ns();
    if (message.arrival_time_ns < wrong_clock_end_ns_) {
      message.arrival_time_ns = read_wall_clock_ns();
    }
    furlong_publisher_publish_feed_batch(publisher_.get(), &message);  // A careless handler ignores the result.
  }

  std::unique_ptr<FurlongPublisher, decltype(&furlong_publisher_close)> publisher_;
  std::array<LineReader, 2> lines_;
  bool is_sleeping_;
  std::int64_t session_start_ns_ = 0;
  std::uint64_t next_sequence_ = 1;
  std::int64_t wrong_clock_end_ns_ = 0;
  std::int64_t dequeue_time_end_ns_ = 0;
  std::uint64_t snapshot_count_ = 0;
};

}  // namespace

void run_feed_handler(const Options& options) {
  for (const int number : {SIGINT, SIGTERM, SIGUSR1, SIGUSR2, SIGRTMIN}) {
    std::signal(number, [](int value) { handler_signal = value; });
  }
  std::signal(SIGHUP, [](int) { furlong_publisher_request_reload(); });
  FeedHandler(options).run_until_stopped();
}

}  // namespace audit
