#include "scenario/reader/reader.hpp"

#include <atomic>
#include <chrono>
#include <csignal>
#include <fstream>
#include <map>
#include <thread>

#include "feed/files/csv_file.hpp"
#include "scenario/reader/process_probes.hpp"
#include "scenario/reader/recorder.hpp"
#include "scenario/records/process.hpp"

namespace furlong::scenario {
namespace {

// Set by SIGCONT. A query between a pause and the next poll is the hardest case for freshness.
std::atomic<bool> was_resumed = false;

// Adds the apostrophe of the feed CSV, which keeps a spreadsheet from evaluating a symbol.
std::string quote_csv_field(std::string_view text) {
  std::string field = text.find_first_of(kCsvGuardedCharacters) == 0 ? "'" : "";
  if (text.find_first_of(",;|\t\"\r\n") == std::string_view::npos) return field.append(text);
  field.insert(0, "\"");
  for (const char character : text) field.append(character == '"' ? 2 : 1, character);
  return field + '"';
}

void write_final_state(const Subscriber& subscriber, const std::string& path) {
  std::map<std::string_view, InstrumentState> states;
  for (std::uint32_t index = 0; index < subscriber.get_instrument_count(); ++index) {
    const InstrumentState state = subscriber.get_last_state({index});
    if (state.is_defined != 0) states.emplace(subscriber.get_symbol({index}), state);
  }
  std::ofstream file(path);
  file << "symbol,bid_price,bid_size,ask_price,ask_size,last_price,last_size,volume\n";
  for (const auto& [symbol, state] : states) {
    file << quote_csv_field(symbol) << ',' << format_price(state.quote.bid_price) << ',' << state.quote.bid_size << ','
         << format_price(state.quote.ask_price) << ',' << state.quote.ask_size << ','
         << format_price(state.last_trade.price) << ',' << state.last_trade.size << ',' << state.volume << '\n';
  }
  if (!file.flush()) throw_file_error("write", path);
}

void poll_subscriber(Subscriber& subscriber, Recorder& recorder, std::uint32_t min_query_count) {
  recorder.begin_poll(min_query_count);
  const std::uint64_t allocation_count = get_allocation_count();
  const std::uint32_t instrument_count = subscriber.get_instrument_count();
  const bool is_data_path = subscriber.poll(recorder) > 0 && !recorder.has_state_event() &&
                            instrument_count == subscriber.get_instrument_count();
  recorder.finish_poll(is_data_path ? get_allocation_count() - allocation_count : 0);
}

}  // namespace

ReaderHeader make_reader_header(const ReaderOptions& options) {
  return {.clock_offset_ns = options.clock_offset_ns,
          .is_remote = options.is_remote ? 1 : 0,
          .is_filtered = options.subscriber.symbols.empty() ? 0 : 1,
          .is_conflating = options.subscriber.conflate ? 1 : 0};
}

void run_reader(const ReaderOptions& options) {
  const std::atomic<bool>& is_stop_requested = install_stop_flag();
  std::signal(SIGCONT, [](int) { was_resumed = true; });
  pin_to_cpu(options.cpu);
  ScheduledTimes scheduled_times(options.schedule_path);
  Subscriber subscriber(options.subscriber);
  RecordWriter<ReaderHeader> records(options.record_path, make_reader_header(options), options.reserved_record_bytes);
  ReaderHeader& header = records.get_header();
  Recorder recorder(PartitionView(subscriber), records, scheduled_times, options.checkpoint_interval_ns,
                    options.samples_delivery_times);
  const bool is_sleeping = options.subscriber.wait_strategy == WaitStrategy::kSleep;
  // A spinning reader returns from wait often enough to query a stalled stream just before it becomes stale.
  const std::int64_t wait_timeout_ns = is_sleeping ? 100 * kMillisecondNs : 100 * kMicrosecondNs;
  while (!is_stop_requested.load(std::memory_order_relaxed)) {
    const std::int64_t sleep_ns = load_word(header.sleep_per_poll_ns);
    if (sleep_ns > 0) std::this_thread::sleep_for(std::chrono::nanoseconds(sleep_ns));
    subscriber.wait(wait_timeout_ns);
    const bool is_after_pause = was_resumed.load(std::memory_order_relaxed) && was_resumed.exchange(false);
    const std::uint32_t regular_query_count = is_sleeping || sleep_ns > 0 ? 1 : 0;
    poll_subscriber(subscriber, recorder, is_after_pause ? FreshnessSampler::kQuerySourceCount : regular_query_count);
  }
  // Each poll delivers a change. Some remain only if the stream has not ended.
  for (std::size_t count = subscriber.get_pending_change_count(); count != 0; --count)
    poll_subscriber(subscriber, recorder, 0);
  recorder.finish();
  if (!options.final_state_path.empty()) write_final_state(subscriber, options.final_state_path);
  measure_noise_floor(options.noise_floor_ns, header.noise_floor);
}

}  // namespace furlong::scenario
