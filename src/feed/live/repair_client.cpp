#include "feed/live/repair_client.hpp"

namespace furlong {

FeedRepairClient::FeedRepairClient(const EnvelopeOptions& options, std::size_t max_datagram_size, LineArbiter& arbiter)
    : arbiter_(arbiter), codec_(options), max_range_count_(FeedRepairCodec::get_max_range_count(max_datagram_size)) {}

SessionRepair& FeedRepairClient::add_session(std::int64_t start_ns) noexcept {
  SessionRepair& oldest = *std::ranges::min_element(sessions_, {}, [this](const SessionRepair& session) {
    const std::int64_t session_start_ns = session.get_session_start_ns();
    return session_start_ns != 0 && session_start_ns == arbiter_.get_admitted_start_ns() ? INT64_MAX
                                                                                         : session.get_offer_time_ns();
  });
  arbiter_.set_repaired_session(static_cast<std::size_t>(&oldest - sessions_.data()), start_ns);
  return oldest = SessionRepair(start_ns);
}

void FeedRepairClient::record_repair(const FeedBatch& datagram, std::int64_t now_ns) noexcept {
  if (SessionRepair* const session = find_session(datagram.session_start_ns)) session->record_repair(datagram, now_ns);
}

void FeedRepairClient::add_status(std::size_t line_index, std::span<const std::byte> bytes,
                                  std::int64_t now_ns) noexcept {
  const std::optional<FeedRepairMessage> status = codec_.decode_status(bytes);
  if (!status) return;
  if (SessionRepair* const session = find_session(status->session_start_ns))
    session->add_status(line_index, *status, now_ns);
}

void FeedRepairClient::remove_sender(std::size_t line_index, const Endpoint& endpoint) noexcept {
  for (SessionRepair& session : sessions_) session.remove_sender(line_index, endpoint, arbiter_);
}

std::optional<FeedRepairClient::Request> FeedRepairClient::make_request(std::int64_t now_ns) noexcept {
  std::optional<Request> request;
  for (std::size_t count = 0; count < sessions_.size() && !request; ++count) {
    session_index_ = (session_index_ + 1) % sessions_.size();
    request = sessions_[session_index_].make_request(arbiter_, codec_, max_range_count_, now_ns);
  }
  return request;
}

}  // namespace furlong
