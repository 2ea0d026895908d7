// A strategy that records what a Subscriber tells it. It knows nothing of the feed, and judges nothing.

#include <furlong/subscriber.hpp>

#include <csignal>
#include <fstream>
#include <optional>
#include <random>

#include "commands.hpp"
#include "records.hpp"

namespace audit {
namespace {

constexpr std::int64_t kStateIntervalNs = 2 * furlong::kSecondNs;
constexpr std::int64_t kFlushIntervalNs = 50 * furlong::kMillisecondNs;
constexpr std::int64_t kSlowCallbackNs = 20 * furlong::kMicrosecondNs;
// In updates. A callback may query the subscriber, whose state then includes the update, and it may throw.
constexpr std::uint64_t kCallbackQueryInterval = 16'381;
constexpr std::uint64_t kCallbackExceptionInterval = 100'003;
constexpr std::uint64_t kLatencyInterval = 61;

struct CallbackException : std::exception {};

volatile std::sig_atomic_t is_stopping = 0;
volatile std::sig_atomic_t is_slow = 0;

furlong::SubscriberOptions make_subscriber_options(const Options& options) {
  furlong::SubscriberOptions result{
      .stream = options.stream,
      .directory = options.directory,
      .replay_until_lapped = options.replay_until_lapped,
      .wait_strategy = options.is_sleeping ? furlong::WaitStrategy::kSleep : furlong::WaitStrategy::kSpin,
      .conflate = options.conflate};
  if (options.stride == 1) return result;
  for (std::uint32_t index = 0; index < options.workload.instrument_count; index += options.stride) {
    result.symbols.push_back(make_symbol(index));
  }
  return result;
}

class Reader {
 public:
  explicit Reader(const Options& options)
      : options_(options),
        subscriber_(make_subscriber_options(options)),
        validity_(count_subscribed(options.workload, options.stride)),
        copies_(validity_.size()) {
    file_.exceptions(std::ios::failbit | std::ios::badbit);
    file_.open(options.record_path, std::ios::binary);
  }

  void run_until_stopped() {
    std::int64_t next_state_ns = 0;
    std::int64_t next_flush_ns = 0;
    while (is_stopping == 0) {
      subscriber_.wait(options_.max_age_ns / 10);
      take_sample();  // Before the poll too: after a pause, the old state must not be fresh.
      try {
        subscriber_.poll(*this);
      } catch (const CallbackException&) {
        continue;
      }
      record_deadline();
      take_sample();
      if (sample_.time_ns >= next_state_ns) {
        write_current_state();
        next_state_ns = sample_.time_ns + kStateIntervalNs;
      }
      if (sample_.time_ns >= next_flush_ns) {
        file_.flush();
        next_flush_ns = sample_.time_ns + kFlushIntervalNs;
      }
    }
    write_current_state();
  }

  void on_update(const furlong::Update& update, const furlong::Delivery& delivery) {
    record_deadline();
    note_continuation(delivery.epoch);
    if (delivery.epoch != epoch_ || delivery.sequence <= sequence_) ++totals_.disorder_count;
    sequence_ = delivery.sequence;
    ++totals_.update_count;
    totals_.update_digest += hash_update(update, delivery.sequence, get_symbol_index(delivery.instrument));
    if (delivery.fresh_until_ns != furlong::kNeverFreshNs && (update.flags & furlong::kRefreshFlag) == 0 &&
        delivery.fresh_until_ns - update.source_time_ns > claim_margin_ns_) {
      claim_margin_ns_ = delivery.fresh_until_ns - update.source_time_ns;
      totals_.claim_sequence = delivery.sequence;
      totals_.claim_fresh_until_ns = delivery.fresh_until_ns;
    }
    update_copy(copies_.at(delivery.instrument.index), update);
    if (totals_.update_count % kLatencyInterval == 0 && delivery.fresh_until_ns != furlong::kNeverFreshNs) {
      totals_.latency_ns = furlong::get_time_ns() - delivery.fresh_until_ns + options_.max_age_ns;
    }
    delay_if_slow();
    if (totals_.update_count % kCallbackQueryInterval == 0) {
      if (subscriber_.get_sequence() < delivery.sequence) ++totals_.disorder_count;
      next_sample_ns_ = 0;
      take_sample(delivery.instrument);
    }
    if (totals_.update_count % kCallbackExceptionInterval == 0) throw CallbackException();
  }

  // The checker compares the queries with the feed, so a change has only to agree with the queries.
  void on_change(const furlong::InstrumentState& state, const furlong::Change& change) {
    record_deadline();
    const furlong::InstrumentState queried = subscriber_.get_last_state(change.instrument);
    totals_.update_digest += hash_state(state, state.valid_fields) - hash_state(queried, queried.valid_fields);
    if (change.sequence > subscriber_.get_sequence()) ++totals_.disorder_count;
    if (change.fresh_until_ns > totals_.claim_fresh_until_ns) {
      totals_.claim_sequence = subscriber_.get_sequence();
      totals_.claim_fresh_until_ns = change.fresh_until_ns;
    }
    copies_.at(change.instrument.index) = state;
    delay_if_slow();
    if (++totals_.update_count % kCallbackQueryInterval == 0) take_sample(change.instrument);
    if (totals_.update_count % kCallbackExceptionInterval == 0) throw CallbackException();
  }

  void on_gap(const furlong::Gap& gap) {
    record_deadline();
    if (gap.is_part_of_snapshot()) return;  // The snapshot has the validity of each field.
    note_continuation(gap.epoch);
    ReaderRecord record = make_record(RecordType::kGap, gap.epoch, gap.first_sequence);
    query_fresh_values(record);
    record.code = static_cast<std::uint64_t>(gap.cause);
    record.last_sequence = gap.last_sequence;
    record.feed_first_missing_sequence = gap.feed_gap.first_missing_sequence;
    record.feed_next_sequence = gap.feed_gap.next_sequence;
    write_event(record);
  }

  void on_snapshot(const furlong::Snapshot& snapshot) {
    record_deadline();
    epoch_ = snapshot.epoch;
    sequence_ = snapshot.sequence;
    for (const furlong::InstrumentHandle handle : snapshot.changed_instruments) {
      copies_.at(handle.index) = subscriber_.get_last_state(handle);
    }
    ReaderRecord record = make_record(RecordType::kSnapshot, snapshot.epoch, snapshot.sequence);
    record.feed_session_id = snapshot.feed_position.session_id;
    record.feed_next_sequence = snapshot.feed_position.next_sequence;
    write_state(record);
    take_sample();
  }

  void on_status(furlong::Status status) {
    ReaderRecord record{.type = RecordType::kStatus, .time_ns = furlong::get_time_ns()};
    record.code = static_cast<std::uint64_t>(status);
    record.claim_fresh_until_ns = std::exchange(fresh_until_ns_, furlong::kNeverFreshNs);
    write_event(record);
  }

 private:
  void record_deadline() { fresh_until_ns_ = std::max(fresh_until_ns_, subscriber_.get_fresh_until_ns()); }

  static void delay_if_slow() {
    if (is_slow == 0) return;
    for (const std::int64_t end_ns = furlong::get_time_ns() + kSlowCallbackNs; furlong::get_time_ns() < end_ns;) {
    }
  }

  static void update_copy(furlong::InstrumentState& copy, const furlong::Update& update) {
    if (update.kind == furlong::UpdateKind::kQuote) {
      copy.quote = update.quote;
    } else if (update.kind == furlong::UpdateKind::kTrade) {
      copy.last_trade = update.trade;
      copy.volume += update.trade.size;
    } else if (update.kind == furlong::UpdateKind::kStatus) {
      copy.status = update.status;
    } else if (update.kind == furlong::UpdateKind::kTradeSummary) {
      copy.last_trade = update.trade_summary.last_trade;
      copy.volume = update.trade_summary.volume;
    }
  }

  // A higher epoch without a snapshot continues the numbering, so every later check also covers the change.
  void note_continuation(const furlong::Epoch& epoch) {
    if (epoch <= epoch_) return;
    epoch_ = epoch;
    write_event({.type = RecordType::kContinuation, .time_ns = furlong::get_time_ns(), .epoch = epoch});
  }

  // A handle denotes one symbol for the subscriber's lifetime, so its symbol is looked up only once.
  std::uint32_t get_symbol_index(furlong::InstrumentHandle handle) {
    if (options_.stride > 1) return handle.index * options_.stride;
    while (symbol_indexes_.size() <= handle.index) {
      const std::string symbol(subscriber_.get_symbol({static_cast<std::uint32_t>(symbol_indexes_.size())}));
      symbol_indexes_.push_back(std::stoul(symbol.substr(1)));
    }
    return symbol_indexes_[handle.index];
  }

  [[nodiscard]] ReaderRecord make_record(RecordType type, furlong::Epoch epoch, std::uint64_t sequence) const {
    ReaderRecord record = totals_;
    record.type = type;
    record.time_ns = furlong::get_time_ns();
    record.epoch = epoch;
    record.sequence = sequence;
    return record;
  }

  void query_fresh_values(ReaderRecord& record, std::optional<furlong::InstrumentHandle> instrument = {}) {
    const std::uint32_t count = subscriber_.get_instrument_count();
    if (count == 0) return;
    // Half of the queries are for the first handles, which are the most active symbols of a subscription.
    const furlong::InstrumentHandle handle = instrument.value_or(furlong::InstrumentHandle{
        static_cast<std::uint32_t>(random_() % (random_() % 2 == 0 ? count : std::min(count, 16U)))});
    furlong::InstrumentState values;
    const auto store_value = [&](const auto& result, auto& value, std::uint8_t field) {
      if (!result) return;
      value = *result;
      record.fresh_fields |= field;
    };
    store_value(subscriber_.get_fresh_quote(handle), values.quote, furlong::kQuoteValid);
    store_value(subscriber_.get_fresh_trade(handle), values.last_trade, furlong::kTradeValid);
    store_value(subscriber_.get_fresh_volume(handle), values.volume, furlong::kVolumeValid);
    store_value(subscriber_.get_fresh_trading_status(handle), values.status, furlong::kStatusValid);
    record.symbol_index = get_symbol_index(handle);
    record.value_digest = hash_values(values, record.fresh_fields);
  }

  // Writes one sample for each max_age, and those on both sides of a status change: the last live one is the oldest.
  void take_sample(std::optional<furlong::InstrumentHandle> instrument = {}) {
    note_continuation(subscriber_.get_epoch());
    ReaderRecord record = make_record(RecordType::kSample, subscriber_.get_epoch(), subscriber_.get_sequence());
    record.code = static_cast<std::uint64_t>(subscriber_.get_status());
    query_fresh_values(record, instrument);
    const bool is_contradictory = record.code != 0 && record.fresh_fields != 0;
    if (record.code != sample_.code || is_contradictory || record.time_ns >= next_sample_ns_) {
      if (record.code != sample_.code) write_pending_sample();
      write_record(record);
      next_sample_ns_ = record.time_ns + options_.max_age_ns;
    } else {
      is_sample_pending_ = true;
    }
    sample_ = record;
  }

  void write_current_state() {
    note_continuation(subscriber_.get_epoch());
    write_state(make_record(RecordType::kState, subscriber_.get_epoch(), subscriber_.get_sequence()));
  }

  void write_state(ReaderRecord record) {
    std::fill(validity_.begin(), validity_.end(), 0);
    for (std::uint32_t index = 0; index < subscriber_.get_instrument_count(); ++index) {
      const furlong::InstrumentState state = subscriber_.get_last_state({index});
      const std::uint32_t symbol_index = get_symbol_index({index});
      validity_.at(symbol_index / options_.stride) = state.valid_fields | (state.is_defined != 0 ? kDefinedBit : 0);
      if (state.valid_fields == 0) continue;
      record.value_digest += mix_hash(hash_state(state, state.valid_fields), symbol_index);
      record.unreported_change_count +=
          hash_values(state, state.valid_fields) != hash_values(copies_.at(index), state.valid_fields);
    }
    record.unreported_change_count -=
        std::min<std::uint64_t>(record.unreported_change_count, subscriber_.get_pending_change_count());
    if (std::ranges::count(validity_, kCompleteFields) != std::ssize(validity_))
      record.validity_size = validity_.size();
    write_event(record);
    file_.write(reinterpret_cast<const char*>(validity_.data()), record.validity_size);
  }

  void write_pending_sample() {
    if (is_sample_pending_) file_.write(reinterpret_cast<const char*>(&sample_), sizeof sample_);
    is_sample_pending_ = false;
  }

  void write_event(const ReaderRecord& record) {
    write_pending_sample();
    write_record(record);
  }

  void write_record(const ReaderRecord& record) {
    file_.write(reinterpret_cast<const char*>(&record), sizeof record);
    is_sample_pending_ = false;
    if (record.type >= RecordType::kStatus) return;
    totals_.claim_fresh_until_ns = furlong::kNeverFreshNs;
    claim_margin_ns_ = furlong::kNeverFreshNs;
  }

  const Options& options_;
  furlong::Subscriber subscriber_;
  std::ofstream file_;
  std::minstd_rand random_;
  std::vector<std::uint8_t> validity_;
  std::vector<furlong::InstrumentState> copies_;  // By handle.
  std::vector<std::uint32_t> symbol_indexes_;     // By handle.
  furlong::Epoch epoch_;
  std::uint64_t sequence_ = 0;
  ReaderRecord totals_;
  std::int64_t claim_margin_ns_ = furlong::kNeverFreshNs;
  std::int64_t fresh_until_ns_ = furlong::kNeverFreshNs;  // The latest deadline since the last status.
  ReaderRecord sample_;
  bool is_sample_pending_ = false;
  std::int64_t next_sample_ns_ = 0;
};

}  // namespace

void run_reader(const Options& options) {
  std::signal(SIGTERM, [](int) { is_stopping = 1; });
  // Both can be pending at once. Without the mask, SIGUSR1's handler would run last and leave the reader slow.
  struct sigaction action {};
  action.sa_handler = [](int number) { is_slow = number == SIGUSR1 ? 1 : 0; };
  action.sa_flags = SA_RESTART;
  sigfillset(&action.sa_mask);
  for (const int number : {SIGUSR1, SIGUSR2}) sigaction(number, &action, nullptr);
  Reader(options).run_until_stopped();
}

}  // namespace audit
