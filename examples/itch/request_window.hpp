// Splits a range of missing messages into re-requests, and limits how many are outstanding. The limit grows with each
// reply, so that a repair outpaces the live feed. After a timeout it is 1 again, which protects a slow server.
#pragma once

#include <cstdint>
#include <optional>

namespace itch {

struct MessageRange {
  std::uint64_t first_sequence;
  std::uint64_t message_count;
};

class RequestWindow {
 public:
  // The next request to send now, if any.
  std::optional<MessageRange> take_request(MessageRange missing_range, std::int64_t now_ns);

 private:
  std::uint64_t first_sequence_ = 0;  // The messages from here to end_sequence_ are requested.
  std::uint64_t end_sequence_ = 0;
  std::uint64_t max_request_count_ = 1;
  std::int64_t progress_time_ns_ = 0;
};

}  // namespace itch
