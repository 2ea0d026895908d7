#include "furlong/feed_message.hpp"

namespace furlong {

std::string_view describe_result(PublishResult result) noexcept {
  switch (result) {
    case PublishResult::kAccepted:
      return "accepted";
    case PublishResult::kInvalidKind:
      return "kind must be quote, trade, status, definition, trade summary, invalidation, or a user-defined kind below "
             "the stream's user_kind_count";
    case PublishResult::kInvalidInstrumentId:
      return "instrument_id must be below the stream's max_instruments";
    case PublishResult::kInvalidSymbol:
      return "symbol must be 1 to 24 bytes, padded with NUL";
    case PublishResult::kInvalidStatus:
      return "status must be a TradingStatus value";
    case PublishResult::kInvalidSequence:
      return "first_sequence must be at least 1 and below 2^62, and a sequenced feed must number every update";
    case PublishResult::kInvalidArrivalTime:
      return "arrival_time_ns must be a past time on furlong::get_time_ns()";
    case PublishResult::kSupersededSession:
      return "session_id was superseded by a later session; stop its sender, or restart that with a new session_id";
    case PublishResult::kOutOfSequence:
      return "session_id and first_sequence neither continue the feed nor repeat it";
  }
  return "invalid result";
}

PublishResult validate_update(const Update& update, std::uint32_t max_instruments) noexcept {
  if (update.instrument_id >= max_instruments) return PublishResult::kInvalidInstrumentId;
  switch (update.kind) {
    case UpdateKind::kQuote:
    case UpdateKind::kTrade:
    case UpdateKind::kTradeSummary:
    case UpdateKind::kInvalidation:
      return PublishResult::kAccepted;
    case UpdateKind::kStatus:
      return update.status <= TradingStatus::kClosed ? PublishResult::kAccepted : PublishResult::kInvalidStatus;
    case UpdateKind::kDefinition:
      return Symbol::parse(update.symbol.get_text()) == update.symbol ? PublishResult::kAccepted
                                                                      : PublishResult::kInvalidSymbol;
    default:
      return is_user_kind(update.kind) ? PublishResult::kAccepted : PublishResult::kInvalidKind;
  }
}

}  // namespace furlong
