#include "scenario/reader/freshness_sampler.hpp"

#include <optional>

#include "scenario/records/digest.hpp"

namespace furlong::scenario {
namespace {

template <typename Value>
std::optional<std::uint64_t> hash_answer(const std::optional<Value>& answer) {
  return answer ? std::optional(hash_value(*answer)) : std::nullopt;
}

std::optional<std::uint64_t> query_source(const PartitionView& view, FreshSource source, std::uint32_t index) {
  const Subscriber& subscriber = view.get_subscriber();
  const InstrumentHandle handle = view.get_handle(index);
  switch (source) {
    case FreshSource::kQuote:
      return hash_answer(subscriber.get_fresh_quote(handle));
    case FreshSource::kTrade:
      return hash_answer(subscriber.get_fresh_trade(handle));
    case FreshSource::kVolume:
      return hash_answer(subscriber.get_fresh_volume(handle));
    case FreshSource::kTradingStatus:
      return hash_answer(subscriber.get_fresh_trading_status(handle));
    default:
      return view.get_status() == Status::kLive ? std::optional<std::uint64_t>(0) : std::nullopt;
  }
}

}  // namespace

void FreshnessSampler::query(PartitionView& view, std::int64_t time_ns) {
  ++query_count_;
  const std::uint32_t handle_count = std::max(view.get_instrument_count(), 1U);
  const auto index = static_cast<std::uint32_t>(query_count_ / kQuerySourceCount % handle_count);
  auto source = static_cast<FreshSource>(query_count_ % kQuerySourceCount);
  std::optional<std::uint64_t> value_hash = query_source(view, source, index);
  if (!value_hash) {  // The subscriber is stale, or the instrument has no such value.
    source = FreshSource::kLiveStatus;
    value_hash = query_source(view, source, index);
  }
  if (value_hash) {
    latest_query_ = {time_ns, kNeverFreshNs, view.get_sequence(), *value_hash, index, source};
    is_latest_ranked_ = false;
  } else {  // The last fresh answer before a stale one is the oldest of its series.
    append_answer(latest_query_);
    is_latest_ranked_ = true;
  }
}

void FreshnessSampler::flush() {
  append_answer(latest_query_);
  is_latest_ranked_ = true;
  for (Candidate* const candidate : {&oldest_query_, &oldest_delivery_, &longest_delivery_}) {
    append_answer(candidate->answer);
    *candidate = {};
  }
}

void FreshnessSampler::append_answer(FreshAnswerRecord& answer) {
  if (answer.time_ns != kNeverFreshNs) records_.append(answer);
  answer = {};
}

}  // namespace furlong::scenario
