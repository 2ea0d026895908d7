#pragma once

#include <sys/mman.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <utility>

#include "segment/segment_provider.hpp"
#include "segment/segment_writer.hpp"
#include "support/stream_model.hpp"

namespace furlong::test_support {

// The clock of subscribers under test. Only the test advances it.
inline std::int64_t test_time_ns = 0;
inline std::int64_t get_test_time_ns() noexcept { return test_time_ns; }

// An initialized segment in private memory. An access past its end faults.
class MemorySegment {
 public:
  explicit MemorySegment(const SegmentGeometry& geometry) {
    constexpr std::size_t kGuardSize = std::size_t{1} << 16U;
    const std::size_t size = get_segment_size(geometry);
    const std::size_t rounded_size = (size + kGuardSize - 1) / kGuardSize * kGuardSize;
    void* const address =
        mmap(nullptr, rounded_size + kGuardSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (address == MAP_FAILED) throw_errno("mmap failed");
    mapping_ = {static_cast<std::byte*>(address), rounded_size + kGuardSize};
    mprotect(&mapping_[rounded_size], kGuardSize, PROT_NONE);
    bytes_ = mapping_.subspan(rounded_size - size, size);
    initialize_segment(bytes_, geometry);
  }
  MemorySegment(const MemorySegment&) = delete;
  MemorySegment& operator=(const MemorySegment&) = delete;
  ~MemorySegment() { munmap(mapping_.data(), mapping_.size()); }

  [[nodiscard]] std::span<std::byte> get_bytes() const { return bytes_; }

 private:
  std::span<std::byte> mapping_;
  std::span<std::byte> bytes_;
};

class FixedSegmentProvider final : public SegmentProvider {
 public:
  explicit FixedSegmentProvider(std::span<std::byte> memory) : view_(std::in_place, memory) {}
  std::optional<SegmentView> find_new_segment() override { return std::exchange(view_, std::nullopt); }

 private:
  std::optional<SegmentView> view_;
};

// Writes a model's stream into a segment, as a host's publisher or receiver does.
class ModelWriter {
 public:
  explicit ModelWriter(std::span<std::byte> memory) : writer_(memory) {}

  // Installs the state after `sequence`. The host shares the publisher's clock.
  void install(const EpochModel& epoch, std::uint64_t sequence) {
    epoch_ = &epoch;
    sequence_ = sequence;
    std::vector<InstrumentState> table = epoch.get_table(sequence);
    // As in a real table, a later feed gap leaves an entry's validity bits unchanged.
    for (std::uint32_t index = 0; index < table.size(); ++index)
      table[index] = epoch.get_state(index, table[index].sequence);
    const std::vector<FormerSymbol> former_symbols = epoch.get_former_symbols(sequence);
    const EpochModel::Event& event = epoch.get_event(sequence);
    const StreamPosition position{.epoch = epoch.get_epoch(),
                                  .next_sequence = sequence + 1,
                                  .origin_time_ns = event.origin_time_ns,
                                  .feed_session_id = epoch.get_epoch().counter,
                                  .feed_sequence_offset = event.next_feed_sequence - (sequence + 1),
                                  .feed_gap = {event.last_feed_gap},
                                  .instrument_count = table.size(),
                                  .former_symbol_count = former_symbols.size(),
                                  .open_event_sequence = event.open_event_sequence};
    detail::UserValueTable values(table.size(), writer_.get_geometry().user_kind_count,
                                  writer_.get_geometry().book_depth);
    for (std::size_t index = 0; index < table.size(); ++index) {
      for (std::uint32_t kind_index = 0; kind_index < values.get_kind_count(); ++kind_index) {
        if ((table[index].user_kinds >> kind_index & 1U) == 0) continue;
        values.open_row(index)[kind_index] = epoch.get_user_value(table[index], kind_index);
      }
      if (table[index].book_depth == 0) continue;
      restate_book(0, epoch.get_book(table[index]), [&](const Update& update) {
        values.get_books().apply_update(index, table[index].book_depth, update);
      });
    }
    for (const FormerSymbol& former : former_symbols) table.push_back(former.to_entry());
    writer_.install(position, table, {0, -kNoTimeNs, 0}, 0, {}, values);
  }

  // Continues the table that the previous writer left, or installs the state at its position if there is none.
  void resume_or_install(const EpochModel& epoch) {
    epoch_ = &epoch;
    sequence_ = writer_.get_state().next_sequence - 1;
    if (!writer_.has_table()) install(epoch, sequence_);
  }

  // Appends the updates up to `sequence`, without a commit.
  void append_until(std::uint64_t sequence) {
    if (sequence_ >= sequence) return;
    const std::uint64_t first_sequence = sequence_ + 1;
    sequence_ = sequence;
    writer_.append_updates(
        sequence + 1 - first_sequence, [&](std::uint64_t index) -> auto& {
          return epoch_->get_event(first_sequence + index);
        });
  }
  void commit_until(std::uint64_t sequence) {
    append_until(sequence);
    writer_.commit();
  }

  [[nodiscard]] std::uint64_t get_sequence() const { return sequence_; }
  [[nodiscard]] SegmentWriter& get_writer() { return writer_; }

 private:
  SegmentWriter writer_;
  const EpochModel* epoch_ = nullptr;
  std::uint64_t sequence_ = 0;
};

// One publisher's host: a model, and a segment in private memory that follows it.
class TestHost {
 public:
  static constexpr std::int64_t kStartTimeNs = 1000 * kSecondNs;

  // Starts an empty epoch and resets the test clock.
  explicit TestHost(const SegmentGeometry& geometry) {
    test_time_ns = kStartTimeNs;
    replace_segment(geometry);
    begin_epoch();
  }

  // The new segment has a writer but no table.
  void replace_segment(const SegmentGeometry& geometry) {
    segment_ = std::make_shared<MemorySegment>(geometry);
    restart_writer();
  }
  void restart_writer() { writer_.emplace(segment_->get_bytes()); }
  // As after a writer that died inside an install.
  void restart_writer_without_table() {
    reinterpret_cast<SegmentHeader*>(get_bytes().data())->generation |= 1U;
    restart_writer();
  }
  void install_current_state() { writer_->install(get_epoch(), get_epoch().get_last_sequence()); }
  void begin_epoch(std::vector<InstrumentState> initial_states = {}) {
    model_.begin_epoch(++test_time_ns, std::move(initial_states));
    install_current_state();
  }

  // Publishes an update that this host does not receive. Each update takes one nanosecond of the test clock.
  void publish_elsewhere(const Update& update) { get_epoch().publish(update, ++test_time_ns); }
  void append(const Update& update) {
    publish_elsewhere(update);
    writer_->append_until(get_epoch().get_last_sequence());
  }
  void publish(const Update& update) {
    append(update);
    get_writer().commit();
  }
  // Appends all of them in one call of the writer.
  void publish_batch(const std::vector<Update>& updates) {
    for (const Update& update : updates) publish_elsewhere(update);
    writer_->commit_until(get_epoch().get_last_sequence());
  }
  void publish_quotes(std::uint32_t instrument_id, std::uint64_t count) {
    for (; count != 0; --count) publish(make_distinct_quote(instrument_id, get_epoch().get_last_sequence()));
  }
  void publish_heartbeat() {
    writer_->append_until(get_epoch().get_last_sequence());
    get_epoch().record_heartbeat(test_time_ns);
    get_writer().append_heartbeat(test_time_ns);
    get_writer().commit();
  }

  [[nodiscard]] StreamModel& get_model() { return model_; }
  [[nodiscard]] EpochModel& get_epoch() { return model_.get_current(); }
  [[nodiscard]] ModelWriter& get_model_writer() { return *writer_; }
  [[nodiscard]] SegmentWriter& get_writer() { return writer_->get_writer(); }
  [[nodiscard]] std::span<std::byte> get_bytes() const { return segment_->get_bytes(); }

  // The provider must not outlive this host.
  [[nodiscard]] std::unique_ptr<SegmentProvider> make_provider() const { return std::make_unique<Provider>(segment_); }

 private:
  class Provider final : public SegmentProvider {
   public:
    explicit Provider(const std::shared_ptr<MemorySegment>& current) : current_(current) {}
    std::optional<SegmentView> find_new_segment() override {
      if (attached_ == current_) return std::nullopt;
      const SegmentView view(current_->get_bytes());
      attached_ = current_;
      return view;
    }

   private:
    const std::shared_ptr<MemorySegment>& current_;
    std::shared_ptr<MemorySegment> attached_;
  };

  StreamModel model_;
  std::shared_ptr<MemorySegment> segment_;
  std::optional<ModelWriter> writer_;
};

}  // namespace furlong::test_support
