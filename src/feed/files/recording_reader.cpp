#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "feed/files/recording.hpp"
#include "feed/refreshing_trace.hpp"
#include "furlong/feed_message.hpp"
#include "os/logger.hpp"

namespace furlong {
namespace {

constexpr std::size_t kStateEntrySize = sizeof(EntryHeader) + sizeof(InstrumentState);
// What a definition makes valid in a session that has had no feed gap.
constexpr std::uint8_t kInitialFields = kDefinitionValid | kStatusValid | kVolumeValid;

// After a power loss, the last sectors of a file can read as zeros. Returns the offset at which they begin.
std::size_t find_written_size(std::span<const std::byte> bytes) {
  constexpr std::size_t kSectorSize = 512;
  const auto last = std::find_if(bytes.rbegin(), bytes.rend(), [](std::byte value) { return value != std::byte{}; });
  const auto nonzero_size = static_cast<std::size_t>(bytes.rend() - last);
  return std::min(bytes.size(), (nonzero_size + kSectorSize - 1) / kSectorSize * kSectorSize);
}

// Instrument ids are the recorder's handle indexes, which stay the same across epochs.
class RecordingTrace final : public BufferedTrace {
 public:
  RecordingTrace(InputFile file, std::uint32_t max_instruments)
      : file_(std::move(file)), max_instruments_(max_instruments), written_size_(find_written_size(file_.bytes)) {
    if (file_.bytes.size() < sizeof(RecordingHeader)) file_.throw_error("the recording is truncated inside its header");
    const auto version = load_value<RecordingHeader>(file_.bytes, 0).version;
    if (version != kRecordingVersion) {
      file_.throw_error(
          fmt::format("unsupported recording: version={}; expected version={}", version, kRecordingVersion));
    }
  }

 private:
  struct Instrument {
    InstrumentState state;  // As the recorder had it.
    bool is_defined_in_replay = false;
  };

  bool decode_next() override {
    const std::size_t size = measure_entry();
    if (size == 0 || is_partly_unwritten(offset_ + size)) {
      if (offset_ != file_.bytes.size()) {
        get_logger()->warn("{}: the recorder did not finish; ignoring the incomplete last {} bytes", file_.name,
                           file_.bytes.size() - offset_);
      }
      offset_ = file_.bytes.size();
      return false;
    }
    entry_ = load_value<EntryHeader>(file_.bytes, offset_);
    if (entry_.type == EntryType::kUpdate) replay_update(load_body<Update>());
    if (entry_.type == EntryType::kGap) replay_gap(load_body<GapBody>());
    if (entry_.type == EntryType::kSnapshot) replay_snapshot(load_body<SnapshotBody>());
    offset_ += size;
    return true;
  }

  // The last entry of a complete file may also end in zeros, though in fewer than a state entry has bytes.
  bool is_partly_unwritten(std::size_t entry_end) const {
    return entry_end > written_size_ &&
           (entry_end < file_.bytes.size() || entry_end - written_size_ >= kStateEntrySize);
  }

  // The size of the next entry, with a snapshot's states. 0 if it is incomplete, or if only zeros remain, as after a
  // power loss.
  std::size_t measure_entry() const {
    const auto rest = file_.bytes.subspan(offset_);
    if (rest.size() < sizeof(EntryHeader)) return 0;
    const auto type = load_value<EntryType>(rest, 0);
    if (type == EntryType::kStatus) return sizeof(EntryHeader);
    if (type != EntryType::kUpdate && type != EntryType::kGap && type != EntryType::kSnapshot) {
      if (std::ranges::all_of(rest, [](std::byte value) { return value == std::byte{}; })) return 0;
      throw_entry_error(fmt::format("unexpected entry type {}", static_cast<int>(type)));
    }
    constexpr std::size_t kSize = sizeof(EntryHeader) + sizeof(Update);
    if (rest.size() < kSize) return 0;
    const std::uint64_t state_count = type == EntryType::kSnapshot ? load_body<SnapshotBody>().state_count : 0;
    if (state_count > kMaxFeedInstruments) throw_entry_error(fmt::format("state_count={} is too large", state_count));
    return state_count <= (rest.size() - kSize) / kStateEntrySize ? kSize + state_count * kStateEntrySize : 0;
  }

  void replay_update(Update update) {
    update.instrument_id = entry_.handle_index;
    Instrument& instrument = get_instrument(update.instrument_id);
    validate_entry(update);
    source_time_ns_ = update.source_time_ns;
    const bool is_new = update.kind == UpdateKind::kDefinition && instrument.state.is_defined == 0;
    // The replay may differ from the recorded session in whether it has had a feed gap, which decides what a new
    // definition makes valid.
    if (is_new && !has_emitted_gap_ && (entry_.valid_fields & kInitialFields) != kInitialFields) restate_all(true);
    detail::apply_update(instrument.state, update, ++sequence_, feed_gap_);
    emit_update(entry_.time_ns, update);
    if (!is_new) return;
    instrument.is_defined_in_replay = true;
    instrument.state.valid_fields = entry_.valid_fields;
    if (has_emitted_gap_) restate_fields(update.instrument_id, entry_.valid_fields & ~kDefinitionValid);
  }

  void replay_gap(const GapBody& body) {
    const bool is_feed_gap = entry_.detail == static_cast<std::uint8_t>(GapCause::kFeedGap);
    if (is_feed_gap) feed_gap_ = {++sequence_};
    is_awaiting_snapshot_ = !is_feed_gap;
    const std::uint64_t missing_count = is_feed_gap ? body.feed_gap.next_sequence - body.feed_gap.first_missing_sequence
                                                    : body.last_sequence - entry_.sequence + 1;
    const bool is_count_known =
        body.last_sequence != kUnknownSequence && missing_count != 0 && missing_count >> 32U == 0;
    emit_gap(is_count_known ? missing_count : 1);
  }

  void replay_snapshot(const SnapshotBody& body) {
    const bool is_first = sequence_ == 0 && !has_emitted_gap_;
    bool is_complete = true;
    for (std::size_t index = 0; index < body.state_count; ++index) {
      const InstrumentState& state = load_state(offset_ + sizeof(EntryHeader) + sizeof(body) + index * kStateEntrySize);
      if (state.is_defined != 0 && !state.has_valid(kInitialFields)) is_complete = false;
    }
    if (body.state_count == 0 && !is_awaiting_snapshot_) return;
    restate_all(!is_awaiting_snapshot_ && !(is_first && is_complete));
    is_awaiting_snapshot_ = false;
  }

  const InstrumentState& load_state(std::size_t offset) {
    const auto header = load_value<EntryHeader>(file_.bytes, offset);
    if (header.type != EntryType::kState)
      throw_entry_error("the snapshot has fewer state entries than its state_count");
    InstrumentState& state = get_instrument(header.handle_index).state;
    state = load_value<InstrumentState>(file_.bytes, offset + sizeof(header));
    if (state.is_defined == 0) state = {};
    if (state.is_defined != 0) validate_entry(make_definition(0, 0, state.symbol));
    validate_entry(make_status(0, 0, state.status));
    state.sequence = ++sequence_;
    return state;
  }

  void restate_all(bool needs_gap) {
    if (needs_gap) emit_gap(1);
    // An instrument whose definition is invalid still needs its symbol. Another gap then invalidates it again.
    bool has_invalid_definition = false;
    for (std::uint32_t id = 0; id < instruments_.size(); ++id) {
      auto& [state, is_defined_in_replay] = instruments_[id];
      if (state.is_defined == 0 || std::exchange(is_defined_in_replay, true)) continue;
      if ((detail::get_valid_fields(state, feed_gap_) & kDefinitionValid) != 0) continue;
      restate_fields(id, kDefinitionValid);
      has_invalid_definition = true;
    }
    if (has_invalid_definition) emit_gap(1);
    for (std::uint32_t id = 0; id < instruments_.size(); ++id) {
      restate_fields(id, detail::get_valid_fields(instruments_[id].state, feed_gap_));
    }
  }

  void restate_fields(std::uint32_t id, std::uint8_t valid_fields) {
    const InstrumentState& state = instruments_[id].state;
    std::array<Update, kMaxRefreshUpdateCount> updates;
    const std::size_t count = restate_instrument(id, state, valid_fields, updates);
    for (const Update& update : std::span(updates).first(count)) emit_update(entry_.time_ns, update);
    if ((valid_fields & (kTradeValid | kVolumeValid)) == kTradeValid) {  // A trade summary would validate the volume.
      Update update = make_trade(id, state.trade_time_ns, state.last_trade);
      update.flags |= kRefreshFlag;
      emit_update(entry_.time_ns, update);
    }
  }

  void emit_gap(std::uint64_t missing_count) {
    has_emitted_gap_ = true;
    emit_update(entry_.time_ns, make_feed_gap(source_time_ns_, missing_count));
  }

  Instrument& get_instrument(std::uint32_t id) {
    if (id >= max_instruments_)
      throw_entry_error(fmt::format("handle_index={} must be below max_instruments={}", id, max_instruments_));
    if (id >= instruments_.size()) instruments_.resize(id + 1);
    return instruments_[id];
  }

  void validate_entry(const Update& update) const {
    const PublishResult result = validate_update(update, max_instruments_);
    if (result != PublishResult::kAccepted) throw_entry_error(describe_result(result));
  }

  template <typename Body>
  Body load_body() const {
    return load_value<Body>(file_.bytes, offset_ + sizeof(EntryHeader));
  }

  [[noreturn]] void throw_entry_error(std::string_view message) const {
    file_.throw_error(fmt::format("entry at byte {}: {}", offset_, message));
  }

  InputFile file_;
  std::uint32_t max_instruments_;
  std::size_t written_size_;
  std::size_t offset_ = sizeof(RecordingHeader);
  EntryHeader entry_;
  std::vector<Instrument> instruments_;
  std::uint64_t sequence_ = 0;    // Orders the states and feed_gap_. It is neither the stream's nor the replay's.
  detail::FeedGapMark feed_gap_;  // The recorded session's last feed gap.
  std::int64_t source_time_ns_ = 0;
  bool has_emitted_gap_ = false;
  bool is_awaiting_snapshot_ = false;
};

}  // namespace

std::unique_ptr<Trace> open_recording_trace(const InputFile& file, std::uint32_t max_instruments) {
  return std::make_unique<RecordingTrace>(file, max_instruments);
}

}  // namespace furlong
