#include "furlong/feed_message.hpp"

#include <bit>

namespace furlong {

std::string_view describe_result(PublishResult result) noexcept {
  switch (result) {
    case PublishResult::kAccepted:
      return "accepted";
    case PublishResult::kInvalidKind:
      return "kind must be quote, trade, status, definition, trade summary, invalidation, a user-defined kind below "
             "the stream's user_kind_count, or with a book_depth a level that has a price, or a book reset of at most "
             "that depth and twice as many levels; an invalidation must not have the reserved flag 32";
    case PublishResult::kInvalidInstrumentId:
      return "instrument_id must be below the stream's max_instruments";
    case PublishResult::kInvalidSymbol:
      return "symbol must be 1 to 24 bytes, padded with NUL, and belong to the partition that publishes it";
    case PublishResult::kInvalidStatus:
      return "status must be a TradingStatus value";
    case PublishResult::kInvalidSequence:
      return "a sequence must be at least 1, or 2 for a snapshot, and below 2^62, and a sequenced feed must number "
             "every message";
    case PublishResult::kInvalidArrivalTime:
      return "arrival_time_ns must be a past time on furlong::get_time_ns()";
    case PublishResult::kSupersededSession:
      return "a session with a later session_start_ns has begun; stop this source, or run `furlong reset-feed` if that "
             "session was a mistake";
    case PublishResult::kOutOfSequence:
      return "a heartbeat must have the feed's session_start_ns and next sequence, and a snapshot no lower one";
    case PublishResult::kInvalidSessionStart:
      return "session_start_ns must be a past wall-clock time in nanoseconds since 1970";
    case PublishResult::kInvalidFeedTime:
      return "feed_time_ns must be a time in nanoseconds since 1970, and not before session_start_ns; only a feed "
             "without sequences and with feed.age_from = \"arrival\" may omit it";
    case PublishResult::kFeedConflict:
      return "feed_time_ns must not decrease with the sequence, so the source has probably restarted under the same "
             "session_start_ns; restart it with a later one, or run `furlong reset-feed`";
    case PublishResult::kSnapshotNotNeeded:
      return "a snapshot replaces only a table that has a feed gap; to skip missing messages, publish a later one "
             "first";
    case PublishResult::kUnorderedFeed:
      return "a feed without sequences can have a standby only if each call has a feed_time_ns and the cluster file "
             "has "
             "feed.max_clock_error; otherwise remove the second publisher, or send the feed with FeedSender";
    case PublishResult::kUndeclaredEventEnds:
      return "the call's last update lacks the end-of-event flag; set that flag, or call set_event_ends first: with "
             "kEachMessage if each message is one event, or with kFlagged if an event can span calls";
  }
  return "invalid result";
}

namespace {

// True if Symbol::parse can return it. By words, because a loop over bytes mispredicts at each length.
bool is_valid_symbol(const Symbol& symbol) noexcept {
  constexpr std::uint64_t kLowBits = 0x7F7F'7F7F'7F7F'7F7F;
  const auto words = std::bit_cast<std::array<std::uint64_t, 3>>(symbol);
  std::uint64_t text_bits = 0;  // Bit i is set if byte i is not NUL.
  for (std::size_t index = 0; index < words.size(); ++index) {
    const std::uint64_t top_bits = (((words[index] & kLowBits) + kLowBits) | words[index]) & ~kLowBits;
    text_bits |= top_bits * 0x0002'0408'1020'4081 >> 56U << (8 * index);
  }
  return text_bits != 0 && (text_bits & (text_bits + 1)) == 0;
}

}  // namespace

PublishResult validate_update(const Update& update, std::uint32_t max_instruments) noexcept {
  if (update.instrument_id >= max_instruments) return PublishResult::kInvalidInstrumentId;
  switch (update.kind) {
    case UpdateKind::kQuote:
    case UpdateKind::kTrade:
    case UpdateKind::kTradeSummary:
    case UpdateKind::kLastTrade:
    case UpdateKind::kInvalidation:
      return PublishResult::kAccepted;
    case UpdateKind::kBidLevel:
    case UpdateKind::kAskLevel:
      return update.level.price != kNoPrice ? PublishResult::kAccepted : PublishResult::kInvalidKind;
    case UpdateKind::kBookReset: {
      const auto [depth, level_count] = update.book_reset;
      return depth != 0 && depth <= kMaxBookDepth && level_count <= 2 * depth ? PublishResult::kAccepted
                                                                              : PublishResult::kInvalidKind;
    }
    case UpdateKind::kStatus:
      return update.status <= TradingStatus::kClosed ? PublishResult::kAccepted : PublishResult::kInvalidStatus;
    case UpdateKind::kDefinition:
      return is_valid_symbol(update.symbol) ? PublishResult::kAccepted : PublishResult::kInvalidSymbol;
    default:
      return is_user_kind(update.kind) ? PublishResult::kAccepted : PublishResult::kInvalidKind;
  }
}

}  // namespace furlong
