#include "feed/files/recording_v1.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <optional>
#include <utility>

#include "feed/files/market_table.hpp"
#include "furlong/feed_message.hpp"

namespace furlong {
namespace {

constexpr std::size_t kFileHeaderSize = 64;
constexpr std::size_t kSectorSize = 512;

enum class EntryType : std::uint8_t { kUpdate = 1, kGap, kSnapshot, kState, kStatus };

// Followed by the body of its type: an Update, GapBody, SnapshotBody, StateBody or nothing.
struct EntryHeader {
  static constexpr std::uint8_t kFeedGapCause = 4;
  static constexpr std::uint8_t kLiveStatus = 0;

  EntryType type{};
  std::uint8_t detail = 0;        // kGap: the cause. kStatus: the status.
  std::uint8_t valid_fields = 0;  // For a definition, the instrument's after it.
  std::uint8_t reserved = 0;
  std::uint32_t handle_index = 0;  // For kUpdate and kState.
  std::int64_t time_ns = 0;
  std::uint64_t sequence = 0;
};

struct GapBody {
  Epoch epoch;
  std::uint64_t last_sequence = 0;
  std::uint64_t first_missing_feed_sequence = 0;
  std::uint64_t next_feed_sequence = 0;
};

// state_count entries of type kState follow, for the instruments that changed.
struct SnapshotBody {
  Epoch epoch;
  std::uint64_t feed_session_id = 0;
  std::uint64_t next_feed_sequence = 0;
  std::uint64_t state_count = 0;
};

// The layout that InstrumentState had in release 0.1.
struct StateBody {
  std::uint64_t sequence;
  std::uint8_t valid_fields;
  TradingStatus status;
  std::uint8_t is_defined;
  Quote quote;
  std::int64_t quote_time_ns;
  Price trade_price;
  std::uint64_t trade_size;
  std::int64_t trade_time_ns;
  std::uint64_t volume;
  Symbol symbol;
};
static_assert(sizeof(EntryHeader) == 24 && sizeof(GapBody) == 40 && sizeof(SnapshotBody) == 40 &&
              sizeof(StateBody) == 104);
constexpr std::size_t kMaxEntrySize = sizeof(EntryHeader) + sizeof(StateBody);

bool is_zero(std::span<const std::byte> bytes) {
  return std::ranges::all_of(bytes, [](std::byte value) { return value == std::byte{}; });
}

// Instrument ids are the recorder's handle indexes, which stay the same across epochs.
class RecordingV1Trace final : public BufferedTrace {
 public:
  RecordingV1Trace(ByteStream stream, FileOptions options) : stream_(std::move(stream)), options_(std::move(options)) {
    const auto header = stream_.read_bytes(kFileHeaderSize);
    wall_clock_offset_ns_ = read_unaligned<std::uint64_t>(header, 24) - read_unaligned<std::uint64_t>(header, 16);
  }

 private:
  bool decode_next() override {
    const std::int64_t previous_time_ns = entry_.time_ns;
    if (!read_entry()) return false;
    if (entry_.type == EntryType::kUpdate) decode_update(load_body<Update>());
    if (entry_.type == EntryType::kGap) decode_gap(load_body<GapBody>());
    if (entry_.type == EntryType::kStatus && has_snapshot_) decode_status(previous_time_ns);
    if (entry_.type == EntryType::kState) throw_entry_error("a state entry outside a snapshot");
    return entry_.type != EntryType::kSnapshot || decode_snapshot(load_body<SnapshotBody>());
  }

  // Returns false if no complete entry remains.
  bool read_entry() {
    entry_offset_ = stream_.get_offset();
    const auto bytes = stream_.peek_available(kMaxEntrySize + kSectorSize);
    if (bytes.empty()) return false;
    const auto type = read_unaligned<EntryType>(bytes, 0);
    std::size_t size = sizeof(EntryHeader);
    if (type != EntryType::kStatus) size += type == EntryType::kState ? sizeof(StateBody) : sizeof(Update);
    if (type > EntryType::kStatus) throw_entry_error(fmt::format("unexpected entry type {}", static_cast<int>(type)));
    if (type == EntryType{} || bytes.size() < size || is_partly_unwritten(bytes, size)) {
      stream_.skip_bytes(type == EntryType{} ? 0 : std::min(size, bytes.size()));
      if (!stream_.skip_zeros_to_end()) throw_entry_error("damaged: zeros replace an entry");
      options_.report_warning(fmt::format("{}: the recorder did not finish; the recording ends at byte {}",
                                          stream_.get_file().name, entry_offset_));
      return false;
    }
    std::ranges::copy(stream_.read_bytes(size), entry_bytes_.begin());
    entry_ = read_unaligned<EntryHeader>(entry_bytes_, 0);
    return true;
  }

  // After a power loss, the last sectors of a file can read as zeros. The last entry of a complete file may also end
  // in zeros.
  bool is_partly_unwritten(std::span<const std::byte> bytes, std::size_t size) const {
    const std::size_t written_size = kSectorSize - entry_offset_ % kSectorSize;
    return written_size < size && size < bytes.size() && is_zero(bytes.subspan(written_size));
  }

  void decode_update(Update update) {
    const std::uint32_t id = update.instrument_id = get_handle_index();
    validate_entry(update);
    const bool is_new = update.kind == UpdateKind::kDefinition && !table_.is_defined(id);
    // This version's snapshots do not say whether the session has had a feed gap, but a new definition shows it.
    if (is_new && !table_.has_feed_gap() && (entry_.valid_fields & kInitialFields) != kInitialFields) {
      emit_snapshot(copy_table(true), std::nullopt);
    }
    if (const ReaderPosition position = table_.get_position(); position.sequence + 1 != entry_.sequence) {
      emit_entry(make_position_marker(kPositionMarker, {position.epoch, entry_.sequence - 1}));
    }
    emit_entry(update);
    if (!is_new || !table_.has_feed_gap()) return;
    const auto valid_fields = static_cast<std::uint8_t>(entry_.valid_fields & (kStatusValid | kVolumeValid));
    restate_instrument(id, {.valid_fields = valid_fields}, [this](const Update& entry) { emit_entry(entry); });
  }

  void decode_gap(const GapBody& body) {
    if (entry_.detail != EntryHeader::kFeedGapCause) {
      gap_cause_ = GapCause{entry_.detail};
      return;
    }
    const std::uint64_t missing_count = body.next_feed_sequence - body.first_missing_feed_sequence;
    emit_entry(make_feed_gap(0, std::clamp<std::uint64_t>(missing_count, 1, kMaxRecordedGapSize)));
  }

  // A recorder that was paused noticed only afterwards that it was stale, and then read its backlog in the same poll.
  void decode_status(std::int64_t previous_time_ns) {
    const bool is_live = entry_.detail == EntryHeader::kLiveStatus;
    const auto next = stream_.peek_available(sizeof(EntryHeader));
    if (!is_live && next.size() == sizeof(EntryHeader) &&
        read_unaligned<EntryHeader>(next, 0).time_ns == entry_.time_ns) {
      entry_.time_ns = previous_time_ns;
    }
    emit_entry(make_freshness_marker(is_live));
  }

  bool decode_snapshot(const SnapshotBody& body) {
    MarketTable table = copy_table(table_.has_feed_gap() && body.epoch == table_.get_position().epoch);
    table.set_positions({body.epoch, entry_.sequence}, {body.feed_session_id, body.next_feed_sequence});
    for (std::uint64_t index = 0; index < body.state_count; ++index) {
      if (!read_entry()) return false;
      if (entry_.type != EntryType::kState)
        throw_entry_error("the snapshot has fewer state entries than its state_count");
      table.set_state(get_handle_index(), convert_state(load_body<StateBody>()));
    }
    if (!std::exchange(has_snapshot_, true)) {
      emit_entry(make_freshness_marker(false));
    } else if (body.state_count == 0 && !gap_cause_) {
      return true;
    }
    emit_snapshot(table, std::exchange(gap_cause_, std::nullopt));
    return true;
  }

  InstrumentState convert_state(const StateBody& body) const {
    InstrumentState state;
    if (body.is_defined == 0) return state;
    for (const Update& update :
         {make_definition(0, 0, body.symbol), make_status(0, 0, body.status),
          make_quote(0, body.quote_time_ns, body.quote),
          make_trade_summary(0, body.trade_time_ns, {{body.trade_price, body.trade_size}, body.volume})}) {
      validate_entry(update);
      detail::apply_update(state, update, 1, {});
    }
    state.valid_fields = body.valid_fields;
    return state;
  }

  MarketTable copy_table(bool has_feed_gap) const {
    MarketTable table;
    if (has_feed_gap) table.apply_entry(make_feed_gap(0));
    table.set_positions(table_.get_position(), table_.get_feed_position());
    for (std::uint32_t id = 0; id < table_.get_instrument_count(); ++id) table.set_state(id, table_.get_state(id));
    return table;
  }

  void emit_snapshot(const MarketTable& table, std::optional<GapCause> gap_cause) {
    table.emit_snapshot([this](const Update& entry) { emit_entry(entry); }, gap_cause);
  }

  void emit_entry(const Update& entry) {
    table_.apply_entry(entry);
    emit_update(static_cast<std::int64_t>(static_cast<std::uint64_t>(entry_.time_ns) + wall_clock_offset_ns_), entry);
  }

  std::uint32_t get_handle_index() const {
    if (entry_.handle_index < options_.max_instruments) return entry_.handle_index;
    throw_entry_error(
        fmt::format("handle_index={} must be below max_instruments={}", entry_.handle_index, options_.max_instruments));
  }

  void validate_entry(const Update& update) const {
    const PublishResult result = validate_update(update, options_.max_instruments);
    if (result != PublishResult::kAccepted) throw_entry_error(describe_result(result));
  }

  template <typename Body>
  Body load_body() const {
    return read_unaligned<Body>(entry_bytes_, sizeof(EntryHeader));
  }

  [[noreturn]] void throw_entry_error(std::string_view message) const {
    stream_.get_file().throw_error(fmt::format("entry at byte {}: {}", entry_offset_, message));
  }

  ByteStream stream_;
  FileOptions options_;
  std::uint64_t wall_clock_offset_ns_ = 0;
  std::uint64_t entry_offset_ = 0;
  std::array<std::byte, kMaxEntrySize> entry_bytes_{};
  EntryHeader entry_;
  MarketTable table_;
  std::optional<GapCause> gap_cause_;  // From a gap until its snapshot.
  bool has_snapshot_ = false;
};

}  // namespace

std::unique_ptr<Trace> open_recording_v1_trace(ByteStream stream, const FileOptions& options) {
  return std::make_unique<RecordingV1Trace>(std::move(stream), options);
}

}  // namespace furlong
