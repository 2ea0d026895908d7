// A strategy that records what a Subscriber tells it, in one file for each partition.

#include <furlong/subscriber.hpp>

#include <chrono>
#include <csignal>
#include <functional>
#include <optional>
#include <random>
#include <set>

#include "commands.hpp"
#include "instrument_index.hpp"
#include "partition_record.hpp"

namespace audit {
namespace {

constexpr std::int64_t kStateIntervalNs = 2 * furlong::kSecondNs;
constexpr std::int64_t kFlushIntervalNs = 50 * furlong::kMillisecondNs;
constexpr std::int64_t kSubscriptionChangeIntervalNs = 100 * furlong::kMillisecondNs;
constexpr std::int64_t kSlowCallbackNs = 20 * furlong::kMicrosecondNs;
constexpr std::uint64_t kCallbackExceptionInterval = 100'003;  // In updates.
// A changing subscription has and lacks a partition for this long each, on the wall clock. The first exceeds the 5 s
// after which a host leaves a partition.
constexpr std::array kPartitionPeriods{std::chrono::milliseconds(7000), std::chrono::milliseconds(900)};

struct CallbackException : std::exception {};

volatile std::sig_atomic_t is_stopping = 0;
volatile std::sig_atomic_t is_slow = 0;

furlong::SubscriberOptions make_subscriber_options(const Options& options) {
  furlong::SubscriberOptions result{
      .stream = options.stream,
      .directory = options.directory,
      .replay_until_lapped = options.replay_until_lapped,
      .wait_strategy = options.is_sleeping ? furlong::WaitStrategy::kSleep : furlong::WaitStrategy::kSpin,
      .starts_empty = options.changes_subscription,
      .conflate = options.conflate};
  if (options.stride == 1) return result;
  for (const char root : options.symbol_roots) {
    for (std::uint32_t index = 0; index < options.workload.instrument_count; index += options.stride) {
      result.symbols.push_back(make_symbol(root, index));
    }
  }
  return result;
}

class Reader {
 public:
  explicit Reader(const Options& options)
      : options_(options),
        subscriber_(make_subscriber_options(options)),
        instruments_(options, subscriber_),
        partitions_(options.symbol_roots.size()),
        random_(furlong::get_time_ns()) {
    for (std::uint32_t index = 0; index < partitions_.size() && !options.changes_subscription; ++index) {
      open_record(index);
    }
    if (options.changes_subscription) change_subscription(0);
  }

  void run_until_stopped() {
    std::int64_t next_state_ns = 0;
    std::int64_t next_flush_ns = 0;
    std::int64_t next_change_ns = 0;
    while (is_stopping == 0) {
      subscriber_.wait(options_.max_age_ns / 10);
      take_samples();  // Before the poll too: after a pause, the old state must not be fresh.
      poll_despite_exceptions();
      visit_records(&PartitionRecord::record_deadline);
      take_samples();
      check_combined_status();
      if (addition_ && is_subscription_complete(addition_->partition)) finish_addition();
      const std::int64_t now_ns = furlong::get_time_ns();
      if (now_ns >= next_state_ns) {
        visit_records(&PartitionRecord::write_current_state);
        next_state_ns = now_ns + kStateIntervalNs;
      }
      if (now_ns >= next_flush_ns) {
        visit_records(&PartitionRecord::flush_file);
        next_flush_ns = now_ns + kFlushIntervalNs;
      }
      // One addition at a time, so that has_pending_additions is of one partition.
      if (options_.changes_subscription && now_ns >= next_change_ns && !addition_) {
        change_subscription(random_() % partitions_.size());
        next_change_ns = now_ns + kSubscriptionChangeIntervalNs;
      }
    }
    finish_addition();
    visit_records(&PartitionRecord::write_current_state);
  }

  void on_update(const furlong::Update& update, const furlong::Delivery& delivery) {
    get_record(delivery.partition).add_update(update, delivery);
    is_inside_event_ = !delivery.is_event_end;
    finish_callback();
  }
  void on_change(const furlong::InstrumentState& state, const furlong::Change& change) {
    get_record(change.partition).add_change(state, change);
    finish_callback();
  }
  void on_gap(const furlong::Gap& gap) { get_record(gap.partition).add_gap(gap); }
  void on_snapshot(const furlong::Snapshot& snapshot) { get_record(snapshot.partition).add_snapshot(snapshot); }
  void on_partition_status(std::uint32_t partition, furlong::Status status) {
    if (partitions_.size() > 1) get_record(partition).add_status(status);
  }
  void on_status(furlong::Status status) {
    reported_status_ = status;
    if (partitions_.size() == 1) get_record(0).add_status(status);
  }

 private:
  // Passes the updates of a span on singly. It throws only after the last, because the next poll starts after a span.
  struct SpanHandler {
    Reader& reader;

    void on_updates(const furlong::UpdateSpan& span) {
      for (const furlong::DeliveredUpdate& entry : span.updates) {
        // Queries see the span's last event, so only its last update may take a sample.
        const bool is_event_end = entry.is_event_end && &entry == &span.updates.back();
        reader.get_record(span.partition)
            .add_update(entry.update,
                        {span.epoch, entry.sequence, entry.instrument, span.fresh_until_ns, span.clock, is_event_end});
      }
      reader.is_inside_event_ = !span.updates.back().is_event_end;
      reader.finish_callback();
    }
    void on_gap(const furlong::Gap& gap) { reader.on_gap(gap); }
    void on_snapshot(const furlong::Snapshot& snapshot) { reader.on_snapshot(snapshot); }
    void on_partition_status(std::uint32_t partition, furlong::Status status) {
      reader.on_partition_status(partition, status);
    }
    void on_status(furlong::Status status) { reader.on_status(status); }
  };
  struct Partition {
    std::optional<PartitionRecord> record;  // Empty while it is not subscribed.
    std::uint32_t record_count = 0;
    std::set<std::string> symbols;  // These two only with changes_subscription.
    std::set<std::string> prefixes;
  };
  struct Addition {
    std::uint32_t partition;
    std::int64_t start_ns;
  };

  // Throws for a partition that is not subscribed.
  PartitionRecord& get_record(std::uint32_t partition) { return partitions_.at(partition).record.value(); }

  template <typename Function>
  void visit_records(Function function) {
    for (Partition& partition : partitions_) {
      if (partition.record) std::invoke(function, *partition.record);
    }
  }

  void open_record(std::uint32_t index) {
    const std::string suffix = '+' + std::to_string(index) + '-' + std::to_string(partitions_[index].record_count++);
    partitions_[index].record.emplace(options_, subscriber_, instruments_, index,
                                      options_.record_path + (partitions_.size() > 1 ? suffix : ""));
  }

  void take_samples() {
    visit_records([](PartitionRecord& record) { record.take_sample(); });
  }

  void poll_despite_exceptions() {
    for (;;) {
      try {
        options_.takes_spans ? subscriber_.poll(SpanHandler{*this}) : subscriber_.poll(*this);
        return;
      } catch (const CallbackException&) {
        if (!is_inside_event_) take_samples();  // Inside one, the state is ahead of the digest.
      }
    }
  }

  void finish_callback() {
    if (is_slow != 0) {
      for (const std::int64_t end_ns = furlong::get_time_ns() + kSlowCallbackNs; furlong::get_time_ns() < end_ns;) {
      }
    }
    if (++callback_count_ % kCallbackExceptionInterval == 0) throw CallbackException();
  }

  // A partition counts from its first snapshot. Without a poll, one that is not live stays so.
  void check_combined_status() {
    if (partitions_.size() == 1) return;
    visit_records([&](PartitionRecord& record) {
      if (!record.has_snapshot()) return;
      if (record.get_state().status != furlong::Status::kLive && subscriber_.get_status() == furlong::Status::kLive) {
        record.add_contradiction(Contradiction::kCombinedStatus);
      }
      if (record.get_reported_status() != furlong::Status::kLive && reported_status_ == furlong::Status::kLive) {
        record.add_contradiction(Contradiction::kCombinedCallback);
      }
    });
  }

  [[nodiscard]] bool is_subscription_complete(std::uint32_t partition) {
    return get_record(partition).has_snapshot() && !subscriber_.has_pending_additions();
  }

  void finish_addition() {
    if (addition_) get_record(addition_->partition).add_addition(furlong::get_time_ns() - addition_->start_ns);
    addition_.reset();
  }

  [[nodiscard]] static bool is_partition_due(std::uint32_t index) {
    const auto period = kPartitionPeriods[(index + 1) % kPartitionPeriods.size()];
    return index == 0 || std::chrono::system_clock::now().time_since_epoch() / period % 2 == 0;
  }

  // Adds or removes the partition, or one of its symbols or prefixes. Symbol 0 stays as long as the partition does.
  void change_subscription(std::uint32_t index) {
    Partition& partition = partitions_[index];
    const char root = options_.symbol_roots[index];
    std::set<std::string> symbols = partition.symbols;
    std::set<std::string> prefixes = partition.prefixes;
    const auto toggle_text = [](std::set<std::string>& texts, const std::string& text) {
      if (texts.erase(text) == 0) texts.insert(text);
    };
    if (!is_partition_due(index)) {
      if (!partition.record) return;
      symbols.clear();
      prefixes.clear();
    } else if (!partition.record) {
      open_record(index);
      symbols.insert(make_symbol(root, 0));
      prefixes.insert({root, '2'});
    } else if (random_() % 2 == 0) {
      toggle_text(symbols, make_symbol(root, 1 + random_() % 30));
    } else {
      toggle_text(prefixes, root + std::to_string(1 + random_() % 12));
    }
    std::vector<bool> is_selected(options_.workload.instrument_count);
    for (std::uint32_t symbol_index = 0; symbol_index < is_selected.size(); ++symbol_index) {
      const std::string symbol = make_symbol(root, symbol_index);
      is_selected[symbol_index] =
          symbols.contains(symbol) || prefixes.contains(symbol.substr(0, 2)) || prefixes.contains(symbol.substr(0, 3));
    }
    PartitionRecord& record = get_record(index);
    record.select_symbols(std::move(is_selected));
    apply_difference(partition.symbols, symbols, &furlong::Subscriber::subscribe, &furlong::Subscriber::unsubscribe);
    apply_difference(partition.prefixes, prefixes, &furlong::Subscriber::subscribe_prefix,
                     &furlong::Subscriber::unsubscribe_prefix);
    record.check_removed_symbols();
    if (symbols.empty()) {
      partition.record.reset();
    } else if (!is_subscription_complete(index)) {
      addition_ = {index, furlong::get_time_ns()};
    }
  }

  template <typename Add, typename Remove>
  void apply_difference(std::set<std::string>& current, const std::set<std::string>& expected, Add add, Remove remove) {
    for (const std::string& text : expected) {
      if (!current.contains(text)) std::invoke(add, subscriber_, text);
    }
    for (const std::string& text : current) {
      if (!expected.contains(text)) std::invoke(remove, subscriber_, text);
    }
    current = expected;
  }

  const Options& options_;
  furlong::Subscriber subscriber_;
  InstrumentIndex instruments_;
  std::vector<Partition> partitions_;
  std::minstd_rand random_;
  std::optional<Addition> addition_;  // The pending one.
  furlong::Status reported_status_ = furlong::Status::kStale;
  std::uint64_t callback_count_ = 0;
  bool is_inside_event_ = false;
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
