#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstdint>
#include <span>

#include "os/huge_page_allocator.hpp"
#include "segment/record.hpp"
#include "segment/seqlock.hpp"

namespace furlong {

// The owner is the thread that holds the SegmentWriter. The helper only stores slots.
enum class Racer : std::uint8_t { kOwner, kHelper };

// With what the next claim must know of the stream, as of this record.
struct alignas(64) ClaimedRecord : Record {
  static constexpr std::int64_t kMaxFeedTimeOffsetNs = (std::int64_t{1} << 40U) - 1;

  std::uint64_t feed_time_offset_ns : 40 = 0;  // The newest feed time, minus that at the start of the race.
  std::uint64_t instrument_count : 24 = 0;

  // With one store. An assignment of either field would first wait for the log's cache line.
  void set_bit_fields(std::uint64_t offset_ns, std::uint64_t count) noexcept {
    static_assert(std::endian::native == std::endian::little);
    write_word(this, sizeof(Record) / 8, (offset_ns & kMaxFeedTimeOffsetNs) | count << 40U);
  }
};
static_assert(sizeof(ClaimedRecord) == 64);

// Lets two threads append to one ring without either waiting for the other (journal/racing-writers.md).
//
// A racer writes whole records into its own log, and then claims their positions with one compare-and-swap of the
// head. That fixes their content, so whoever finds a claim unstored stores the same bytes from the claimant's log. The
// owner passes every claimed record to its SegmentWriter. While the log is closed, that writer appends by itself.
//
// Invariant:
// - Every slot below the last claim is stored. Every store to a position has the same bytes.
// - The helper's claims end less than its log's size after get_position(), which is less than a lap.
// - The helper is inside for one claim at a time, and accesses only positions within max_claim_size of where it
//   entered. Until it leaves, the owner overwrites neither those records nor those slots, and does not reopen.
//
// Slots has store_records(position, records) and fence_stores(). tests/model checks this code with another AtomicWord.
template <typename Slots, typename AtomicWord = std::atomic<std::uint64_t>>
class ClaimLog {
 public:
  struct Sizes {
    std::uint64_t slot_count;
    std::uint64_t max_claim_size;   // Below 2^16.
    std::uint64_t owner_log_size;   // A power of two, at least three claims, and at most helper_log_size.
    std::uint64_t helper_log_size;  // A power of two, and less than a lap.
  };

  ClaimLog(const Slots& slots, const Sizes& sizes)
      : slots_(slots), sizes_(sizes), logs_{Log(sizes.owner_log_size), Log(sizes.helper_log_size)} {}

  // The owner's functions. on_records(racer, records) gets each claimed record once, in order, after its slot is
  // stored.

  [[nodiscard]] bool is_open() const noexcept { return is_open_; }
  // While it is open: the end of the records that on_records has had.
  [[nodiscard]] std::uint64_t get_position() const noexcept { return position_; }

  // The log must be closed, and `position` the end of the ring. prepare(ClaimedRecord&) describes the record before it,
  // and may change whatever the helper reads in `fill`.
  template <typename Prepare>
  bool try_open(std::uint64_t position, Prepare prepare) noexcept {
    // Pairs with the helper's leaving. It cannot enter a closed log.
    if (decode(head_.load(std::memory_order_acquire)).has(kHelperInside)) return false;
    prepare(get_records(Racer::kOwner, position - 1, 1).front());
    slots_.fence_stores();  // Those of the SegmentWriter precede the helper's of the next lap.
    position_ = position;
    shared_position_.store(position, std::memory_order_relaxed);
    head_.store(encode({static_cast<std::uint32_t>(position), 0, Racer::kOwner, kOpen}), std::memory_order_release);
    return is_open_ = true;
  }

  // The functions below need an open log.

  template <typename OnRecords>
  void close(OnRecords on_records) noexcept {
    Head head = decode(head_.load(std::memory_order_relaxed));
    while (!replace_head(Racer::kOwner, head, head.without(kOpen))) {
    }
    is_open_ = false;
    adopt_records(complete_claim(head, position_), on_records);
  }

  // fill(last, records) writes the records that follow `last` to the start of `records`, and returns their number. It
  // is not called while the other racer is too far behind. Returns whether any were claimed.
  template <typename Fill, typename OnRecords>
  bool claim_as_owner(Fill fill, OnRecords on_records) noexcept {
    const Head head = decode(head_.load(std::memory_order_acquire));  // Pairs with the helper's claim and its leaving.
    const std::uint64_t end = complete_claim(head, position_);
    const bool is_refused = is_helper_behind(head, end + sizes_.max_claim_size, sizes_.owner_log_size);
    const std::uint64_t count = is_refused ? 0 : claim_records(Racer::kOwner, head, end, fill);
    adopt_records(end, on_records);
    if (count == 0) return false;
    // The slots take about a microsecond to leave the core, which the fence would otherwise spend idle.
    on_records(Racer::kOwner, get_records(Racer::kOwner, end, count));
    finish_claim(end + count, count, 0);
    publish_position(end + count);
    return true;
  }

  // Open or closed. Whether the owner must not yet store the slots below end_position, because the helper may still
  // store to one of them for the previous lap.
  [[nodiscard]] bool is_overwrite_unsafe(std::uint64_t end_position) const noexcept {
    // Pairs with the helper's leaving.
    return is_helper_behind(decode(head_.load(std::memory_order_acquire)), end_position, sizes_.slot_count);
  }

  // The same for any other thread. `fill` is not called either while the log is closed or another helper is inside.
  // on_claim() is called after a claim, while the helper is still inside.
  template <typename Fill, typename OnClaim>
  bool claim_as_helper(Fill fill, OnClaim on_claim) noexcept {
    Head head = decode(head_.load(std::memory_order_relaxed));
    do {
      if (!head.has(kOpen) || head.has(kHelperInside)) return false;
    } while (!replace_head(Racer::kHelper, head, head.with(kHelperInside | kEntryUnseen)));
    const std::uint64_t owner_position =
        shared_position_.load(std::memory_order_acquire);  // Pairs with publish_position.
    const std::uint64_t end = complete_claim(head, owner_position);
    const bool is_refused = end + sizes_.max_claim_size >= owner_position + sizes_.helper_log_size;
    const std::uint64_t count =
        is_refused ? 0 : claim_records(Racer::kHelper, head.with(kHelperInside | kEntryUnseen), end, fill);
    if (count != 0) on_claim();
    finish_claim(end + count, count, kHelperInside | kEntryUnseen);
    return count != 0;
  }

 private:
  using Log = HugePageVector<ClaimedRecord>;

  static constexpr std::uint8_t kOpen = 1;
  static constexpr std::uint8_t kHelperInside = 2;
  static constexpr std::uint8_t kEntryUnseen = 4;  // The owner has not replaced the head since the helper entered.

  struct Head {
    std::uint32_t position;        // The low bits of the last claim's end.
    std::uint16_t unstored_count;  // The size of that claim, until its slots are known to be stored.
    Racer claimant;
    std::uint8_t flags;

    [[nodiscard]] bool has(std::uint8_t flag) const noexcept { return (flags & flag) != 0; }
    [[nodiscard]] Head with(unsigned added) const noexcept {
      return {position, unstored_count, claimant, static_cast<std::uint8_t>(flags | added)};
    }
    [[nodiscard]] Head without(unsigned removed) const noexcept {
      return {position, unstored_count, claimant, static_cast<std::uint8_t>(flags & ~removed)};
    }
    // `nearby` is less than 2^31 from the result.
    [[nodiscard]] std::uint64_t get_end(std::uint64_t nearby) const noexcept {
      return nearby + static_cast<std::int32_t>(position - static_cast<std::uint32_t>(nearby));
    }
  };
  [[nodiscard]] static Head decode(std::uint64_t word) noexcept { return std::bit_cast<Head>(word); }
  [[nodiscard]] static std::uint64_t encode(const Head& head) noexcept { return std::bit_cast<std::uint64_t>(head); }

  // Up to max_count of them. They end at a multiple of owner_log_size, so they wrap in neither log nor in the ring.
  [[nodiscard]] std::span<ClaimedRecord> get_records(Racer racer, std::uint64_t position,
                                                     std::uint64_t max_count) noexcept {
    Log& log = logs_[static_cast<std::size_t>(racer)];
    return {&log[position & (log.size() - 1)],
            std::min(max_count, sizes_.owner_log_size - (position & (sizes_.owner_log_size - 1)))};
  }

  // If it fails, `head` becomes the present one. The owner also notes where the helper has entered.
  bool replace_head(Racer racer, Head& head, Head next) noexcept {
    if (racer == Racer::kOwner) next = next.without(kEntryUnseen);
    if (!exchange_head(head, next)) return false;
    if (racer == Racer::kOwner && head.has(kEntryUnseen)) helper_position_ = head.get_end(position_);
    return true;
  }
  bool exchange_head(Head& head, const Head& next) noexcept {
    std::uint64_t word = encode(head);
    // Releases a claim's records and slots, or the helper's accesses, to the other racer's next read of the head.
    const bool is_replaced = head_.compare_exchange_strong(word, encode(next), std::memory_order_acq_rel);
    head = decode(word);
    return is_replaced;
  }

  // Whether the helper may still access a position that is array_size below one before end_position.
  [[nodiscard]] bool is_helper_behind(const Head& head, std::uint64_t end_position,
                                      std::uint64_t array_size) const noexcept {
    return head.has(kHelperInside) && !head.has(kEntryUnseen) &&
           end_position + 2 * sizes_.max_claim_size > helper_position_ + array_size;
  }

  // Returns the claim's end. The slots below owner_position are stored, and the helper may be reusing their records.
  std::uint64_t complete_claim(const Head& head, std::uint64_t owner_position) noexcept {
    const std::uint64_t end = head.get_end(owner_position);
    if (head.unstored_count == 0 || end <= owner_position) return end;
    slots_.store_records(end - head.unstored_count,
                         get_records(head.claimant, end - head.unstored_count, head.unstored_count));
    slots_.fence_stores();  // Before the head or the position tells the other racer of them.
    return end;
  }

  // Returns the number of records that it has claimed and stored.
  template <typename Fill>
  std::uint64_t claim_records(Racer racer, Head head, std::uint64_t end, Fill& fill) noexcept {
    const ClaimedRecord& last = get_records(head.claimant, end - 1, 1).front();
    const std::uint64_t count = fill(last, get_records(racer, end, sizes_.max_claim_size));
    if (count == 0) return 0;
    const auto claimed_end = static_cast<std::uint32_t>(end + count);
    while (!replace_head(racer, head, {claimed_end, static_cast<std::uint16_t>(count), racer, head.flags})) {
      if (head.position != static_cast<std::uint32_t>(end) || !head.has(kOpen)) return 0;
    }
    slots_.store_records(end, get_records(racer, end, count));
    return count;
  }

  // Records that every slot below `end` is stored, the last own_count by claim_records.
  void finish_claim(std::uint64_t end, std::uint64_t own_count, unsigned removed_flags) noexcept {
    if (own_count != 0) slots_.fence_stores();  // As in complete_claim.
    for (Head head = decode(head_.load(std::memory_order_relaxed));;) {
      Head next = head.without(removed_flags);
      if (head.position == static_cast<std::uint32_t>(end)) next.unstored_count = 0;
      if (exchange_head(head, next)) return;
    }
  }

  // Every record from position_ to the head is the helper's.
  template <typename OnRecords>
  void adopt_records(std::uint64_t end, OnRecords& on_records) noexcept {
    while (position_ != end) {
      const std::span<const ClaimedRecord> records = get_records(Racer::kHelper, position_, end - position_);
      on_records(Racer::kHelper, records);
      publish_position(position_ + records.size());
    }
  }
  void publish_position(std::uint64_t position) noexcept {
    position_ = position;
    shared_position_.store(position, std::memory_order_release);  // The helper may reuse the earlier records and slots.
  }

  Slots slots_;
  Sizes sizes_;
  std::array<Log, 2> logs_;  // By Racer, and indexed by position.

  // Each has its own pair of cache lines, because another thread reads it.
  alignas(128) AtomicWord head_{0};
  alignas(128) AtomicWord shared_position_{0};

  // The owner's.
  alignas(128) std::uint64_t position_ = 0;
  std::uint64_t helper_position_ = 0;  // At most max_claim_size after the position at which the helper last entered.
  bool is_open_ = false;
};

}  // namespace furlong
