// Preloaded into a scenario's daemons, it logs their calls that carry feed or live data, for bench/tail/time-stages.
// FURLONG_TRACE_DIRECTORY names the directory of the logs. It needs no change of the product.

#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <cstdlib>
#include <cstring>
#include <ctime>
#include <fstream>
#include <string>
#include <utility>

#include "feed/live/live_format.hpp"
#include "wire/wire.hpp"

namespace furlong::bench {
namespace {

// kEmpty is the first call without data after one with data, or one around a stall.
enum class CallKind : std::uint16_t { kEmpty = 1, kFeedReceive, kLiveReceive, kLiveSend, kOther };

struct Call {
  std::int64_t start_ns;  // On the wall clock, which the emulated hosts share.
  std::int64_t end_ns;
  std::uint32_t first_sequence;
  std::uint32_t end_sequence;
  std::uint32_t thread_id;
  std::uint16_t size;
  CallKind kind;
};

constexpr std::size_t kCapacity = std::size_t{6} << 20U;
constexpr std::size_t kChunkSize = 1024;
constexpr std::int64_t kMinStallNs = 10 * kMicrosecondNs;

// Null in a process that is not a publisher or a receiver.
Call* map_log() {
  const char* const directory = std::getenv("FURLONG_TRACE_DIRECTORY");  // NOLINT(concurrency-mt-unsafe)
  std::ifstream arguments("/proc/self/cmdline");
  std::array<std::string, 4> words;  // furlong ROLE CONFIG --host=NAME
  for (std::string& word : words) std::getline(arguments, word, '\0');
  if (directory == nullptr || !words[0].ends_with("/furlong") || (words[1] != "publisher" && words[1] != "receiver"))
    return nullptr;
  const std::string path = std::string(directory) + "/" + words[3].substr(words[3].find('=') + 1) + ".calls";
  const int descriptor = open(path.c_str(), O_RDWR | O_CREAT | O_TRUNC | O_CLOEXEC, 0600);
  if (descriptor < 0 || ftruncate(descriptor, kCapacity * sizeof(Call)) != 0) std::abort();
  void* const memory = mmap(nullptr, kCapacity * sizeof(Call), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  if (memory == MAP_FAILED) std::abort();
  close(descriptor);
  return static_cast<Call*>(std::memset(memory, 0, kCapacity * sizeof(Call)));
}

Call* const calls = map_log();
std::atomic<std::size_t> next_chunk_index{0};

struct ThreadLog {
  std::size_t index = 0;
  std::uint32_t thread_id = 0;
  std::int64_t last_end_ns = 0;
  bool had_data = false;
};
[[gnu::tls_model("initial-exec")]] thread_local ThreadLog thread_log;

std::int64_t read_wall_clock_ns() noexcept {
  timespec time{};
  clock_gettime(CLOCK_REALTIME, &time);
  return time.tv_sec * kSecondNs + time.tv_nsec;
}

void append_call(Call call) noexcept {
  if (thread_log.index % kChunkSize == 0) {
    thread_log.index = next_chunk_index++ * kChunkSize;
    thread_log.thread_id = static_cast<std::uint32_t>(gettid());
  }
  call.thread_id = thread_log.thread_id;
  if (thread_log.index < kCapacity) calls[thread_log.index++] = call;
}

void record_call(std::int64_t start_ns, std::int64_t end_ns, const msghdr& message, ssize_t size, bool is_send) {
  const bool had_data = std::exchange(thread_log.had_data, size > 0);
  const bool is_stall = end_ns - std::exchange(thread_log.last_end_ns, end_ns) > kMinStallNs;
  Call call{
      start_ns, end_ns, 0, 0, 0, static_cast<std::uint16_t>(size), size > 0 ? CallKind::kOther : CallKind::kEmpty};
  if (size < static_cast<ssize_t>(sizeof(DataHeader))) {
    if (had_data || is_stall) append_call(call);
    return;
  }
  const std::span bytes(static_cast<const std::byte*>(message.msg_iov->iov_base), static_cast<std::size_t>(size));
  std::uint16_t datagram_size = call.size;
  if (const cmsghdr* control = CMSG_FIRSTHDR(&message)) std::memcpy(&datagram_size, CMSG_DATA(control), 2);
  const auto set_range = [&]<typename Header>(CallKind kind, Header) {
    const auto last = read_unaligned<Header>(bytes, (bytes.size() - 1) / datagram_size * datagram_size);
    call.first_sequence = static_cast<std::uint32_t>(read_unaligned<Header>(bytes).first_sequence);
    call.end_sequence = static_cast<std::uint32_t>(last.first_sequence + last.update_count);
    call.kind = kind;
  };
  const MessageType type = read_unaligned<WireHeader>(bytes).type;
  if (type == MessageType::kLive) set_range(is_send ? CallKind::kLiveSend : CallKind::kLiveReceive, DataHeader{});
  if (type == MessageType::kFeedFrame) set_range(CallKind::kFeedReceive, FeedDatagramHeader{});
  append_call(call);
}

// Calls the C library's function `name`, and then record(start_ns, end_ns, result).
template <auto& Function, typename Record>
auto trace_call(const char* name, Record record, auto... arguments) {
  static const auto function = reinterpret_cast<decltype(&Function)>(dlsym(RTLD_NEXT, name));
  if (calls == nullptr) return function(arguments...);
  const std::int64_t start_ns = read_wall_clock_ns();
  const auto result = function(arguments...);
  const int error = errno;
  record(start_ns, read_wall_clock_ns(), result);
  errno = error;
  return result;
}

}  // namespace
}  // namespace furlong::bench

using furlong::bench::record_call;
using furlong::bench::trace_call;

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
#pragma GCC visibility push(default)
extern "C" ssize_t recvmsg(int descriptor, msghdr* message, int flags) {
  const auto record = [&](auto start_ns, auto end_ns, ssize_t size) {
    record_call(start_ns, end_ns, *message, size, false);
  };
  return trace_call<recvmsg>("recvmsg", record, descriptor, message, flags);
}

extern "C" int recvmmsg(int descriptor, mmsghdr* messages, unsigned limit, int flags, timespec* timeout) {
  const auto record = [&](auto start_ns, auto end_ns, int count) {
    if (count <= 0) record_call(start_ns, end_ns, {}, -1, false);
    for (int index = 0; index < count; ++index)
      record_call(start_ns, end_ns, messages[index].msg_hdr, messages[index].msg_len, false);
  };
  return trace_call<recvmmsg>("recvmmsg", record, descriptor, messages, limit, flags, timeout);
}

extern "C" ssize_t sendmsg(int descriptor, const msghdr* message, int flags) {
  const auto record = [&](auto start_ns, auto end_ns, ssize_t size) {
    record_call(start_ns, end_ns, *message, size, true);
  };
  return trace_call<sendmsg>("sendmsg", record, descriptor, message, flags);
}

extern "C" ssize_t sendto(int descriptor, const void* bytes, std::size_t length, int flags, const sockaddr* address,
                          socklen_t address_size) {
  const auto record = [&](auto start_ns, auto end_ns, ssize_t size) {
    iovec vector{const_cast<void*>(bytes), length};  // NOLINT(cppcoreguidelines-pro-type-const-cast)
    record_call(start_ns, end_ns, {.msg_iov = &vector}, size, true);
  };
  return trace_call<sendto>("sendto", record, descriptor, bytes, length, flags, address, address_size);
}
#pragma GCC visibility pop
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
