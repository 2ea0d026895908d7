// A minimal ring with one switch for each design choice. Each argument is a variant, such as
// "rate=10,poll=slot,commit_ns=500"; the first argument holds settings common to all. Variants run alternately.

#include <immintrin.h>
#include <sys/mman.h>

#include <atomic>
#include <cmath>
#include <cstdio>
#include <cstring>
#include <map>
#include <random>
#include <sstream>
#include <thread>
#include <vector>

#include "common/cpu.hpp"
#include "scenario/records/histogram.hpp"

namespace furlong::bench {
namespace {

// Every field is also a key on the command line.
struct Variant {
  std::int64_t rate = 10;        // Million updates/s, with exponential gaps. 0: unpaced.
  std::int64_t readers = 20;     //
  std::int64_t run_ms = 250;     //
  std::int64_t repeats = 3;      //
  std::int64_t slot_bits = 20;   // log2 of the slot count.
  std::int64_t slot_words = 8;   // 8: a version in each slot. 5 or 6: packed, validated by a separate claim cursor.
  std::int64_t poll_slots = 0;   // N > 0: readers poll the next N slots instead of the cursor.
  std::int64_t cursors = 1;      // Copies of the cursor, each polled by a share of the readers.
  std::int64_t rotate = 0;       // 1: each commit goes to the next of a ring of cursor lines.
  std::int64_t inline_last = 0;  // 1: the cursor's line carries a copy of the last update.
  std::int64_t commit_ns = 0;    // Minimum interval between commits.
  std::int64_t fence = 0;        // 1: the writer waits until each commit is globally visible.
  std::int64_t backoff_ns = 0;   // A reader's delay after an empty poll.
  std::int64_t holdoff_ns = 0;   // A reader's minimum interval between successful polls.
  std::int64_t own_ahead = 0;    // Distance, in slots, of the writer's PREFETCHW.
  std::int64_t own_again = 0;    // Distance of a second PREFETCHW.
  std::int64_t prefetch = 1;     // 1: readers prefetch up to the cursor. 2: in descending order. 3: PREFETCHNTA.
  std::int64_t descend = 0;      // 1: readers copy each batch in descending order.
  std::int64_t speculate = 0;  // Percent of the last batch's size that a reader prefetches before it polls the cursor.
  std::int64_t flush = 0;      // 1: CLWB after each slot. 2: CLFLUSHOPT.
  std::int64_t read_batch = 16;    // With poll_slots: slots copied before the first is delivered.
  std::int64_t stream_cursor = 0;  // 1: the cursor is written with a non-temporal store.
  std::int64_t scatter = 0;        // 1: consecutive slots are in different pages. 2: also without a constant stride.
  std::int64_t store = 0;          // 0: 8-byte stores. 1: 16-byte stores. 2: non-temporal stores.
  std::int64_t huge = 1;           // 1: transparent huge pages.
  std::int64_t max_batch = 64;     // Updates for each call of the writer.
};

#define FURLONG_KEY(name) \
  { #name, &Variant::name }
const std::map<std::string, std::int64_t Variant::*> kKeys{
    FURLONG_KEY(rate),       FURLONG_KEY(readers),      FURLONG_KEY(run_ms),     FURLONG_KEY(repeats),
    FURLONG_KEY(slot_bits),  FURLONG_KEY(slot_words),   FURLONG_KEY(poll_slots), FURLONG_KEY(cursors),
    FURLONG_KEY(rotate),     FURLONG_KEY(inline_last),  FURLONG_KEY(commit_ns),  FURLONG_KEY(fence),
    FURLONG_KEY(backoff_ns), FURLONG_KEY(holdoff_ns),   FURLONG_KEY(own_ahead),  FURLONG_KEY(own_again),
    FURLONG_KEY(prefetch),   FURLONG_KEY(scatter),      FURLONG_KEY(store),      FURLONG_KEY(huge),
    FURLONG_KEY(max_batch),  FURLONG_KEY(descend),      FURLONG_KEY(read_batch), FURLONG_KEY(speculate),
    FURLONG_KEY(flush),      FURLONG_KEY(stream_cursor)};
#undef FURLONG_KEY

Variant parse_variant(Variant variant, const std::string& text) {
  std::istringstream stream(text);
  for (std::string item; std::getline(stream, item, ',');) {
    const std::size_t separator = item.find('=');
    const auto key = kKeys.find(item.substr(0, separator));
    if (key == kKeys.end() || separator == std::string::npos) throw std::invalid_argument("unknown setting: " + item);
    variant.*key->second = std::stoll(item.substr(separator + 1));
  }
  return variant;
}

using Word = std::uint64_t;
constexpr Word kRotatingLineCount = 256;
constexpr Word kClaimStep = 4096;

Word load_word(const Word& word) { return __atomic_load_n(&word, __ATOMIC_ACQUIRE); }
void store_word(Word& word, Word value) { __atomic_store_n(&word, value, __ATOMIC_RELEASE); }
void prefetch_exclusive(const void* address) { asm volatile("prefetchw (%0)" ::"r"(address)); }

struct alignas(4096) CursorLine {
  Word position = 0;
  Word last_time_ns = 0;
};

class Ring {
 public:
  explicit Ring(const Variant& variant)
      : variant_(variant), mask_((Word{1} << variant.slot_bits) - 1), byte_count_((mask_ + 1) * 64) {
    words_ = static_cast<Word*>(std::aligned_alloc(2 << 20, std::max<std::size_t>(byte_count_, 2 << 20)));
    madvise(words_, std::max<std::size_t>(byte_count_, 2 << 20), variant.huge != 0 ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
    std::memset(words_, 0, byte_count_);
  }
  Ring(const Ring&) = delete;
  Ring& operator=(const Ring&) = delete;
  ~Ring() { std::free(words_); }

  [[nodiscard]] Word* get_slot(Word position) const {
    Word index = position & mask_;
    if (variant_.scatter == 3) {
      index = (index & ~Word{63}) | ((index * (index + 1) / 2) & 63);
    } else if (variant_.scatter == 4) {
      index = (index & ~Word{4095}) | ((index * (index + 1) / 2) & 4095);
    } else if (variant_.scatter == 5) {
      index = (index * (2 * index + 0x9E3779B1)) & mask_;
    } else if (variant_.scatter == 6) {
      index = (index * (2 * index + 0x9E3779B1) & 32767) | (index & ~Word{32767});
    } else if (variant_.scatter != 0) {
      // Transposes each block of 64 x 64 slots, in which a row is one 4 KiB page.
      Word row = index & 63;
      Word column = (index >> 6) & 63;
      if (variant_.scatter == 2) row = (row * (row + 1) / 2) & 63, column = (column * (column + 1) / 2 + row * 37) & 63;
      index = (index & ~Word{4095}) | row << 6 | column;
    }
    return words_ + index * variant_.slot_words;
  }
  [[nodiscard]] CursorLine& get_rotating_line(Word commit_index) {
    return cursors[(commit_index * (commit_index + 1) / 2) % kRotatingLineCount];
  }

  std::vector<CursorLine> cursors{kRotatingLineCount};
  CursorLine claim;
  alignas(4096) std::atomic<bool> is_running{true};

 private:
  const Variant variant_;
  const Word mask_;
  const std::size_t byte_count_;
  Word* words_;
};

// Word 0 is position + 1, word 1 the scheduled time, and the others are the time again.
void write_slot(const Variant& variant, Word* slot, Word position, Word time_ns) {
  if (variant.store == 0) {
    if (variant.slot_words == 8) store_word(slot[0], 0);
    for (int word = 1; word < variant.slot_words; ++word) store_word(slot[word], time_ns);
    store_word(slot[0], position + 1);
    return;
  }
  auto* const quarters = reinterpret_cast<__m128i*>(slot);
  const __m128i payload = _mm_set1_epi64x(static_cast<std::int64_t>(time_ns));
  const __m128i head = _mm_set_epi64x(static_cast<std::int64_t>(time_ns), static_cast<std::int64_t>(position + 1));
  if (variant.store == 1) store_word(slot[0], 0);
  for (int quarter = 3; quarter >= 0; --quarter) {
    const __m128i value = quarter == 0 ? head : payload;
    variant.store == 1 ? _mm_store_si128(quarters + quarter, value) : _mm_stream_si128(quarters + quarter, value);
    std::atomic_signal_fence(std::memory_order_seq_cst);
  }
}

void commit_cursor(const Variant& variant, Ring& ring, Word position, Word commit_index, Word last_time_ns) {
  if (variant.store == 2 && variant.poll_slots == 0) _mm_sfence();
  if (variant.rotate != 0) {
    prefetch_exclusive(&ring.get_rotating_line(commit_index + 16));
    store_word(ring.get_rotating_line(commit_index).position, position);
  } else if (variant.stream_cursor != 0) {
    for (int quarter = 0; quarter < 4; ++quarter) {
      _mm_stream_si128(reinterpret_cast<__m128i*>(ring.cursors.data()) + quarter,
                       _mm_set1_epi64x(static_cast<std::int64_t>(position)));
    }
  } else if (variant.poll_slots == 0) {
    for (int copy = 0; copy < variant.cursors && variant.cursors > 1; ++copy) prefetch_exclusive(&ring.cursors[copy]);
    for (int copy = 0; copy < variant.cursors; ++copy) {
      if (variant.inline_last != 0) store_word(ring.cursors[copy].last_time_ns, last_time_ns);
      store_word(ring.cursors[copy].position, position);
    }
  }
  if (variant.fence != 0) std::atomic_thread_fence(std::memory_order_seq_cst);
}

// Returns the achieved rate in updates/s.
double run_writer(const Variant variant, Ring& ring, const TscClock& clock) {
  std::mt19937_64 random(1);
  std::exponential_distribution<double> distribution(static_cast<double>(std::max<Word>(variant.rate, 1)) / 1000);
  std::array<std::uint16_t, 4096> gaps_ns{};
  for (auto& gap_ns : gaps_ns) gap_ns = variant.rate == 0 ? 0 : std::lround(distribution(random));
  const std::int64_t start_ns = clock.read_ns() + 10 * kMillisecondNs;
  const std::int64_t end_ns = start_ns + variant.run_ms * kMillisecondNs;
  std::int64_t scheduled_ns = start_ns;
  std::int64_t last_ns = 0;
  std::int64_t next_commit_ns = 0;
  Word position = 0;
  Word committed = 0;
  Word commit_index = 0;
  for (std::int64_t now_ns = 0; (now_ns = clock.read_ns()) < end_ns;) {
    if (variant.poll_slots != 0 && now_ns < next_commit_ns) continue;
    for (int ahead = 0; ahead < variant.poll_slots && variant.store != 2 && scheduled_ns <= now_ns; ++ahead) {
      prefetch_exclusive(ring.get_slot(position + ahead));
    }
    for (const Word end = position + variant.max_batch; scheduled_ns <= now_ns && position < end; ++position) {
      if (variant.slot_words != 8 && position % kClaimStep == 0) store_word(ring.claim.position, position + kClaimStep);
      if (variant.own_ahead != 0) prefetch_exclusive(ring.get_slot(position + variant.own_ahead));
      if (variant.own_again != 0) prefetch_exclusive(ring.get_slot(position + variant.own_again));
      last_ns = variant.rate == 0 ? now_ns : scheduled_ns;
      write_slot(variant, ring.get_slot(position), position, last_ns);
      if (variant.flush == 1) asm volatile("clwb (%0)" ::"r"(ring.get_slot(position)));
      if (variant.flush == 2) asm volatile("clflushopt (%0)" ::"r"(ring.get_slot(position)));
      scheduled_ns += gaps_ns[position % gaps_ns.size()];
    }
    if (position == committed || now_ns < next_commit_ns) continue;
    commit_cursor(variant, ring, position, commit_index++, last_ns);
    committed = position;
    next_commit_ns = now_ns + variant.commit_ns;
  }
  ring.is_running = false;
  return static_cast<double>(position) * 1000 / static_cast<double>(variant.run_ms);
}

struct alignas(4096) Reader {
  scenario::Histogram latency;
  Word position = 0;
  Word lap_count = 0;
  Word error_count = 0;

  void wait_until(const TscClock& clock, std::int64_t time_ns) const {
    while (clock.read_ns() < time_ns) continue;
  }

  // False if the slot is not yet written or already overwritten.
  bool read_slot(const Variant& variant, const Ring& ring, Word& time_ns) {
    const Word* slot = ring.get_slot(position);
    if (load_word(slot[0]) != position + 1) return false;
    time_ns = load_word(slot[1]);
    const Word last_word = load_word(slot[variant.slot_words - 1]);
    if (variant.slot_words == 8 ? load_word(slot[0]) != position + 1
                                : load_word(ring.claim.position) > position + (Word{1} << variant.slot_bits)) {
      return false;
    }
    error_count += last_word != time_ns;
    ++position;
    return true;
  }

  // Returns the position up to which slots may be readable.
  Word poll_limit(const Variant& variant, Ring& ring, int index, Word& commit_index) const {
    if (variant.rotate == 0) return load_word(ring.cursors[index % variant.cursors].position);
    const Word limit = std::max(position, load_word(ring.get_rotating_line(commit_index).position));
    commit_index += limit > position;
    return limit;
  }

  void run(const Variant variant, Ring& ring, const TscClock& clock, int index) {
    Word commit_index = 0;
    while (variant.poll_slots != 0 && ring.is_running.load(std::memory_order_relaxed))
      follow_slots(variant, ring, clock);
    while (ring.is_running.load(std::memory_order_relaxed)) {
      const Word limit = poll_limit(variant, ring, index, commit_index);
      if (limit <= position) {
        variant.backoff_ns != 0 ? wait_until(clock, clock.read_ns() + variant.backoff_ns) : _mm_pause();
        continue;
      }
      const Word batch_size = limit - position;
      const std::int64_t poll_ns = variant.holdoff_ns != 0 ? clock.read_ordered_ns() : 0;
      if (variant.inline_last != 0 && limit == position + 1) {
        // The product would need a seqlock here; this measures only the latency that it could gain.
        const Word time_ns = load_word(ring.cursors[index % variant.cursors].last_time_ns);
        latency.record(clock.read_ordered_ns() - static_cast<std::int64_t>(time_ns));
        ++position;
      }
      variant.descend != 0 ? read_descending(variant, ring, clock, limit) : read_slots(variant, ring, clock, limit);
      if (variant.holdoff_ns != 0) wait_until(clock, poll_ns + variant.holdoff_ns);
      for (Word ahead = 0; ahead < std::min<Word>(batch_size, 32) * variant.speculate / 100; ++ahead) {
        __builtin_prefetch(ring.get_slot(position + ahead));
      }
    }
  }

  void follow_slots(const Variant& variant, const Ring& ring, const TscClock& clock) {
    for (int ahead = 1; ahead < variant.poll_slots; ++ahead) __builtin_prefetch(ring.get_slot(position + ahead));
    std::array<Word, 64> times_ns;
    int count = 0;
    while (count < variant.read_batch && read_slot(variant, ring, times_ns[count])) {
      ++count;
      if (variant.prefetch != 0) __builtin_prefetch(ring.get_slot(position + variant.poll_slots - 1));
    }
    for (int index = 0; index < count && (variant.rate != 0 || position % 16 + index == 0); ++index) {
      latency.record(clock.read_ordered_ns() - static_cast<std::int64_t>(times_ns[index]));
    }
    if (count == 0) variant.backoff_ns != 0 ? wait_until(clock, clock.read_ns() + variant.backoff_ns) : _mm_pause();
  }

  void read_descending(const Variant& variant, const Ring& ring, const TscClock& clock, Word limit) {
    while (position < limit) {
      const Word count = std::min<Word>(limit - position, 64);
      std::array<Word, 64> times_ns;
      for (Word index = count; variant.prefetch != 0 && index-- > 0;)
        __builtin_prefetch(ring.get_slot(position + index));
      for (Word index = count; index-- > 0;) {
        const Word* slot = ring.get_slot(position + index);
        times_ns[index] = load_word(slot[1]);
        lap_count += load_word(slot[0]) != position + index + 1;
      }
      for (Word index = 0; index < count; ++index) {
        if (variant.rate != 0 || ++position % 256 == 0) {
          latency.record(clock.read_ordered_ns() - static_cast<std::int64_t>(times_ns[index]));
          position += variant.rate != 0;
        }
      }
    }
  }

  void read_slots(const Variant& variant, const Ring& ring, const TscClock& clock, Word limit) {
    const bool should_prefetch = variant.prefetch == 1 && variant.poll_slots == 0;
    for (Word prefetched = position; position < limit;) {
      if (variant.prefetch == 2 && prefetched == position) {
        prefetched = std::min(limit, position + 48);
        for (Word next = prefetched; next-- > position;) __builtin_prefetch(ring.get_slot(next));
      }
      for (; variant.prefetch == 3 && prefetched < std::min(limit, position + 48); ++prefetched) {
        __builtin_prefetch(ring.get_slot(prefetched), 0, 0);
      }
      for (; should_prefetch && prefetched < std::min(limit, position + 48); ++prefetched) {
        __builtin_prefetch(ring.get_slot(prefetched));
      }
      Word time_ns = 0;
      if (read_slot(variant, ring, time_ns)) {
        if (variant.rate != 0 || position % 256 == 0) {
          latency.record(clock.read_ordered_ns() - static_cast<std::int64_t>(time_ns));
        }
        continue;
      }
      if (variant.poll_slots == 0) ++lap_count, position = limit;
      return;
    }
  }
};

// One run, as "rate p50/p90" of the median reader.
std::string run_variant(const Variant& variant, const TscClock& clock) {
  const auto ring = std::make_unique<Ring>(variant);
  std::vector<Reader> readers(variant.readers);
  std::vector<std::jthread> threads;
  threads.reserve(variant.readers);
  for (int index = 0; index < variant.readers; ++index) {
    threads.emplace_back([&, index] {
      pin_to_cpu(4 + index);
      readers[index].run(variant, *ring, clock, index);
    });
  }
  double rate = 0;
  threads.emplace_back([&] {
    pin_to_cpu(3);
    rate = run_writer(variant, *ring, clock);
  });
  threads.clear();
  const auto get_median = [&](double fraction) {
    std::vector<std::int64_t> values{0};
    for (const Reader& reader : readers) values.push_back(reader.latency.get_percentile_ns(fraction));
    std::ranges::sort(values);
    return values[values.size() / 2];
  };
  Word lapped_count = 0;
  for (const Reader& reader : readers) {
    if (reader.error_count != 0) throw std::runtime_error("a reader accepted a torn slot");
    lapped_count += reader.lap_count != 0;
  }
  std::array<char, 100> text{};
  std::snprintf(text.data(), text.size(), " | %5.1fM %5ld/%-7ld %2lu", rate / 1e6, get_median(0.5), get_median(0.9),
                lapped_count);
  return text.data();
}

}  // namespace
}  // namespace furlong::bench

int main(int argument_count, char** arguments) try {
  using namespace furlong::bench;
  if (argument_count < 3) throw std::invalid_argument("usage: ring_probe COMMON_SETTINGS VARIANT...");
  const TscClock clock;
  const Variant common = parse_variant({}, arguments[1]);
  std::vector<std::string> rows(argument_count);
  for (int repeat = 0; repeat < common.repeats; ++repeat) {
    for (int index = 2; index < argument_count; ++index) {
      rows[index] += run_variant(parse_variant(common, arguments[index]), clock);
    }
  }
  std::printf("%s: rate, p50/p90 ns of the median reader, lapped readers\n", arguments[1]);
  for (int index = 2; index < argument_count; ++index) std::printf("%-44s%s\n", arguments[index], rows[index].c_str());
} catch (const std::exception& error) {
  std::fprintf(stderr, "ring_probe: %s\n", error.what());
  return 1;
}
