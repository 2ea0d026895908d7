#pragma once

#include "feed/files/recorder.hpp"
#include "feed/refreshing_trace.hpp"
#include "feed/trace_helpers.hpp"
#include "segment/segment_file.hpp"
#include "segment/segment_writer.hpp"

namespace furlong {

// A generated feed in a small segment, and a recorder that reads it.
class RecordedStream {
 public:
  static constexpr std::uint32_t kMaxInstruments = 64;
  static constexpr std::uint64_t kRingSlots = 1024;

  explicit RecordedStream(std::uint64_t seed, const std::vector<std::string>& symbols = {})
      : subscriber_(
            {.stream = "test", .symbols = symbols, .directory = directory_.get_path(), .replay_until_lapped = true}) {
    start_session(seed);
  }

  // A new epoch with no instruments. Each session has its own number of them.
  void start_session(std::uint64_t seed) {
    const GeneratorConfig config{.seed = seed,
                                 .instrument_count = static_cast<std::uint32_t>(3 + seed % 8),
                                 .rate = 1000,
                                 .listings_per_second = 5,
                                 .max_listing_count = 50};
    trace_ =
        std::make_unique<RefreshingTrace>(std::make_unique<Generator>(config), 300 * kMillisecondNs, kMaxInstruments);
    writer_.install({.epoch = {writer_.get_state().epoch.counter + 1, 1}, .feed_session_id = seed}, {}, {}, 0);
  }

  void publish_updates(std::size_t count) {
    TraceBlock block(std::max(count, TraceBuffer::kMinSize));
    for (const Update& update : std::span(block.updates).first(trace_->read(block.get_buffer())))
      writer_.append_update(update, 0);
    writer_.commit();
  }

  void publish_feed_gap() {
    TraceBlock lost(TraceBuffer::kMinSize);
    Update gap = make_feed_gap(0);
    const std::uint64_t sequence = writer_.get_state().get_feed_position().next_sequence;
    gap.feed_gap = {sequence, sequence + trace_->read(lost.get_buffer())};
    writer_.append_update(gap, 0);
    writer_.commit();
  }

  // Polls until the recorder has seen everything, and returns the file.
  std::string record_all() {
    const std::int64_t deadline_ns = get_time_ns() + 20 * kSecondNs;
    const StreamState& state = writer_.get_state();
    do {
      recorder_.poll();
    } while ((subscriber_.get_epoch() != state.epoch || subscriber_.get_sequence() + 1 != state.next_sequence) &&
             get_time_ns() < deadline_ns);
    output_.flush();
    return read_file(directory_.get_path("recording"));
  }

  [[nodiscard]] MarketState get_reader_state() const {
    MarketState states;
    for (std::uint32_t index = 0; index < subscriber_.get_instrument_count(); ++index) {
      states[std::string(subscriber_.get_symbol({index}))] = subscriber_.get_last_state({index});
    }
    return states;
  }
  [[nodiscard]] const Recorder::Totals& get_totals() const { return recorder_.get_totals(); }

 private:
  TemporaryDirectory directory_;
  SegmentFile file_ =
      SegmentFile::open_for_writer({directory_.get_path(), "test", kRingSlots, kMaxInstruments, kMillisecondNs});
  SegmentWriter writer_{file_.get_bytes()};
  std::unique_ptr<Trace> trace_;
  Subscriber subscriber_;
  OutputFile output_{directory_.get_path("recording"), WriteMode::kInPlace, false};
  Recorder recorder_{subscriber_, output_};
};

}  // namespace furlong
