// Runs the real subscriber against every value that the C++ memory model lets its loads return, which x86 never shows.

#include "model/weak_memory.hpp"

#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <functional>
#include <map>
#include <regex>
#include <set>

#include "model/race.hpp"

namespace furlong::test_support {
namespace {

constexpr std::size_t kExhaustive = SIZE_MAX;

struct WeakRace {
  Race race;
  std::size_t max_deviation_count = kExhaustive;
  bool laps_reader = false;
  Shard shard;

  friend void PrintTo(const WeakRace& weak_race, std::ostream* stream) {
    *stream << weak_race.race.name;
    if (weak_race.shard.count > 1) *stream << "_shard_" << weak_race.shard.index;
  }
};

void define_one(TestHost& host) {
  host.publish(define_symbol(0, "AAAAAAAA1"));
  host.publish(make_distinct_quote(0, 100));
}

void define_two(TestHost& host) {
  host.publish(define_symbol(1, "OTHER"));
  define_one(host);
}

void publish_trade(TestHost& host) { host.publish(make_distinct_trade(0, host.get_epoch().get_last_sequence())); }

void publish_two_trades(TestHost& host) {
  publish_trade(host);
  publish_trade(host);
}

// Every eighth update is of instrument 0, and the others are of instrument 1.
template <std::uint32_t Count>
void publish_batch(TestHost& host) {
  std::vector<Update> updates(Count);
  for (std::uint32_t index = 0; index < Count; ++index) {
    updates[index] = make_distinct_trade(index % 8 != 0, host.get_epoch().get_last_sequence() + index);
  }
  host.publish_batch(updates);
}

void define_another(TestHost& host) { host.publish(define_symbol(1, "BBBBBBBB2")); }

void change_symbol(TestHost& host) { host.publish(define_symbol(0, "BBBBBBBB2")); }

// Each new definition forces a checkpoint, so the second overwrites the one that a reader may be copying.
void define_two_more(TestHost& host) {
  define_another(host);
  host.publish(define_symbol(2, "CCCCCCCC3"));
}

void install_later_state(TestHost& host) {
  host.publish_elsewhere(make_distinct_trade(0, 101));
  host.install_current_state();
}

void restart_in_new_epoch(TestHost& host) {
  host.restart_writer();
  InstrumentState state = host.get_epoch().get_state(0, 1);
  state.symbol = Symbol::parse("BBBBBBBB2").value();
  host.begin_epoch({state});
}

// Stores a quote in the next slot of the first lap without its version, as a writer that crashes there does.
void write_partial_slot(TestHost& host) {
  const StreamState state = host.get_writer().get_state();
  const Record record{make_distinct_quote(0, 101), state.next_sequence, state.origin_time_ns};
  const auto words = std::bit_cast<std::array<std::uint64_t, 7>>(record);
  auto* const slot =
      reinterpret_cast<std::uint64_t*>(&host.get_bytes()[kSegmentHeaderSize + state.ring_position * sizeof(Slot)]);
  for (std::size_t index = 0; index < words.size(); ++index) {
    store_shared(slot[index], words[index] | std::uint64_t{1} << 63U, std::memory_order_relaxed);
  }
}

std::vector<WeakRace> list_races() {
  const std::vector<std::string> filter = {"AAAAAAAA1"};
  return {
      {{"slot_written", {}, 16, define_one, nullptr, publish_two_trades}},
      {{"entry_overwritten", {}, 16, nullptr, define_one, publish_trade}},
      {{"entry_overwritten_twice", {}, 16, nullptr, define_one, publish_two_trades}, 4},
      {{"instrument_defined", {}, 16, nullptr, define_one, define_another}},
      {{"symbol_changed", {}, 16, nullptr, define_one, change_symbol}, 4},
      {{"symbol_changed_filtered", filter, 16, nullptr, define_one, change_symbol}},
      {{"symbol_gained_filtered", {"BBBBBBBB2"}, 16, nullptr, define_one, change_symbol}, 4},
      {{"checkpoint_overwritten", {}, 16, nullptr, define_one, define_two_more}, 4},
      {{"state_installed", {}, 16, nullptr, define_one, install_later_state}},
      {{"writer_restarted", {}, 16, nullptr, define_one, restart_in_new_epoch}, 4},
      {{"partial_slot_rewritten", {}, 16, define_one, write_partial_slot, restart_in_new_epoch}, 3},
      {{"slot_overwritten", {}, 16, define_two, publish_trade, publish_batch<16>}, 3, true},
      {{"slot_overwritten_twice", {}, 16, define_two, publish_trade, publish_batch<32>}, 2, true},
      {{"slot_written_in_second_lap", {}, 16, define_two, nullptr, publish_batch<15>}, 3},
      {{"slots_read_as_batch", {}, 64, define_two, nullptr, publish_batch<30>}, 2},
      {{"batch_overwritten", {}, 32, define_two, publish_batch<28>, publish_batch<20>}, 2, true},
      {{"id_index_written", filter, 256, define_two, nullptr, publish_batch<100>}, 2},
      {{"id_index_overwritten", filter, 128, define_two, publish_batch<120>, publish_batch<18>}, 2, true},
  };
}

// Each shard is a test of its own, so that a long search uses many cores.
std::vector<WeakRace> list_sharded_races() {
  const std::map<std::string, std::size_t> shard_counts = {{"entry_overwritten", 3}, {"symbol_changed_filtered", 23}};
  std::vector<WeakRace> shards;
  for (WeakRace weak_race : list_races()) {
    if (shard_counts.contains(weak_race.race.name)) weak_race.shard.count = shard_counts.at(weak_race.race.name);
    for (; weak_race.shard.index < weak_race.shard.count; ++weak_race.shard.index) shards.push_back(weak_race);
  }
  return shards;
}

struct Exploration {
  std::string violation;
  std::size_t execution_count = 0;
};

Exploration explore_race(const WeakRace& weak_race, const std::optional<OrderingSite>& weakened_site) {
  RecordedRace race(weak_race.race);
  race.get_trace().seek(race.get_begin());
  const void* const cursor = &reinterpret_cast<const SegmentHeader*>(race.get_host().get_bytes().data())->cursor;
  WeakMemory memory(
      race.get_trace().get_steps(), race.get_begin(),
      {weak_race.max_deviation_count, weakened_site, weak_race.shard, weak_race.laps_reader ? cursor : nullptr});
  Exploration exploration;
  for (bool has_more = true; has_more && exploration.violation.empty();) {
    const std::unique_ptr<CheckingReader> reader = race.start_reader();
    has_more = memory.run_execution([&] { reader->poll(); });
    exploration.violation = race.finish(*reader);
    if (!weak_race.laps_reader && reader->get_gap_count(GapCause::kLapped) != 0) {
      exploration.violation += "a reader that was not lapped reported kLapped";
    }
  }
  exploration.execution_count = memory.get_execution_count();
  return exploration;
}

// A successor of a dead writer cannot retry: whatever checkpoint number it sees must have its checkpoint.
Exploration explore_checkpoint_number(const std::optional<OrderingSite>& weakened_site) {
  RecordedRace race({"checkpoint_written", {}, 16, nullptr, define_one, define_another});
  race.get_trace().seek(race.get_begin());
  WeakMemory memory(race.get_trace().get_steps(), race.get_begin(), {kExhaustive, weakened_site});
  const SegmentView view(race.get_host().get_bytes());
  std::set<std::size_t> load_counts;
  Exploration exploration;
  for (bool has_more = true; has_more; ++exploration.execution_count) {
    has_more = memory.run_execution([&] { static_cast<void>(view.read_checkpoint()); });
    load_counts.insert(memory.get_load_count());
  }
  if (load_counts.size() != 1) exploration.violation = "read_checkpoint needed a second attempt";
  return exploration;
}

struct FormerSymbolSink {
  static bool begin(const StreamState&) { return true; }
  static bool needs_all_entries() { return false; }
  static bool needs_entry(std::uint32_t) { return false; }
  static void on_entry(std::uint32_t, const InstrumentState&) {}
  static bool on_update(const Record&, const detail::FeedGapMark&) { return true; }
  void on_former_symbol(const FormerSymbol& former) { symbols.push_back(former); }

  std::vector<FormerSymbol> symbols;
};

Exploration explore_former_symbols(const std::optional<OrderingSite>& weakened_site) {
  const auto define_and_trade = [](TestHost& host) {
    define_one(host);
    publish_trade(host);
  };
  RecordedRace race({"former_symbol_added", {}, 16, nullptr, define_and_trade, change_symbol});
  race.get_trace().seek(race.get_begin());
  WeakMemory memory(race.get_trace().get_steps(), race.get_begin(), {kExhaustive, weakened_site});
  const SegmentView view(race.get_host().get_bytes());
  Exploration exploration;
  for (bool has_more = true; has_more; ++exploration.execution_count) {
    FormerSymbolSink sink;
    std::optional<StreamState> state;
    has_more = memory.run_execution([&] { state = view.copy_table(sink); });
    if (state &&
        !std::ranges::equal(sink.symbols, race.get_host().get_epoch().get_former_symbols(state->next_sequence - 1), {},
                            &FormerSymbol::to_entry, &FormerSymbol::to_entry)) {
      exploration.violation = "a copy has the wrong former symbols";
    }
  }
  return exploration;
}

// Every line of the segment and the client that names an ordering stronger than relaxed.
std::vector<OrderingSite> find_ordering_sites() {
  const std::regex ordering(R"(memory_order_(acq|release|seq_cst)|fence_streamed\()");
  std::vector<OrderingSite> sites;
  const auto directory = std::filesystem::path(FURLONG_SOURCE_DIRECTORY) / "src";
  for (const char* const component : {"segment", "client"}) {
    for (const std::filesystem::path& path : std::filesystem::recursive_directory_iterator(directory / component)) {
      if (!std::filesystem::is_regular_file(path) || path.filename() == "shared_access.hpp") continue;
      std::ifstream file(path);
      int line_number = 1;
      for (std::string line; std::getline(file, line); ++line_number) {
        if (!std::regex_search(line.substr(0, line.find("//")), ordering)) continue;
        sites.push_back({path.lexically_relative(directory), line_number});
      }
    }
  }
  return sites;
}

class WeakMemoryRace : public testing::TestWithParam<WeakRace> {};

TEST_P(WeakMemoryRace, ReaderIsExactInEveryExecution) {
  const Exploration exploration = explore_race(GetParam(), std::nullopt);
  EXPECT_EQ(exploration.violation, "");
  EXPECT_GT(exploration.execution_count, 1U);
  std::cout << "execution_count=" << exploration.execution_count << '\n';
}

INSTANTIATE_TEST_SUITE_P(, WeakMemoryRace, testing::ValuesIn(list_sharded_races()), testing::PrintToStringParamName());

// WeakMemory ends an execution's choices once it has loaded one word too often. So further reads of the header before a
// snapshot would leave the snapshot unexplored, and fail no other test: this race then has about 90 executions.
TEST(WeakMemory, SearchReachesTheEntriesOfAFirstSnapshot) {
  const WeakRace weak_race{{"state_installed", {}, 16, nullptr, define_one, install_later_state}};
  EXPECT_GT(explore_race(weak_race, std::nullopt).execution_count, 6000U);
}

// The same for the snapshot after a lap. Without its entries, this race has about 1,000 executions.
TEST(WeakMemory, SearchReachesTheEntriesOfALappedReadersSnapshot) {
  const std::vector<WeakRace> races = list_races();
  const auto weak_race =
      std::ranges::find(races, "id_index_overwritten", [](const WeakRace& other) { return other.race.name; });
  ASSERT_NE(weak_race, races.end());
  EXPECT_GT(explore_race(*weak_race, std::nullopt).execution_count, 1700U);
}

TEST(WeakMemory, ShardsPartitionTheExecutions) {
  WeakRace weak_race{{"entry_overwritten", {}, 16, nullptr, define_one, publish_trade}, 3};
  const std::size_t expected_count = explore_race(weak_race, std::nullopt).execution_count;
  for (const std::size_t depth : {2, 5, 1000}) {
    std::size_t total_count = 0;
    for (weak_race.shard = {0, 3, depth}; weak_race.shard.index < weak_race.shard.count; ++weak_race.shard.index) {
      const std::size_t execution_count = explore_race(weak_race, std::nullopt).execution_count;
      EXPECT_GT(execution_count, 0U) << "depth=" << depth << " shard=" << weak_race.shard.index;
      total_count += execution_count;
    }
    EXPECT_EQ(total_count, expected_count) << "depth=" << depth;
  }
}

TEST(WeakMemory, CheckpointNumberNeverPrecedesItsCheckpoint) {
  const Exploration exploration = explore_checkpoint_number(std::nullopt);
  EXPECT_EQ(exploration.violation, "");
  EXPECT_GT(exploration.execution_count, 1U);
}

TEST(WeakMemory, CopyHasExactlyTheFormerSymbolsOfItsSequence) {
  const Exploration exploration = explore_former_symbols(std::nullopt);
  EXPECT_EQ(exploration.violation, "");
  EXPECT_GT(exploration.execution_count, 1U);
}

std::string find_violation(const OrderingSite& weakened_site) {
  // Most weakened orderings show within one or two deviations, which are cheap to explore.
  for (const std::size_t max_deviation_count : {1, 2, 3}) {
    for (WeakRace weak_race : list_races()) {
      if (max_deviation_count > weak_race.max_deviation_count) continue;
      weak_race.max_deviation_count = max_deviation_count;
      const std::string violation = explore_race(weak_race, weakened_site).violation;
      if (!violation.empty()) return weak_race.race.name + ": " + violation;
    }
    if (std::string violation = explore_checkpoint_number(weakened_site).violation; !violation.empty())
      return violation;
  }
  return explore_former_symbols(weakened_site).violation;
}

#if defined(FURLONG_HAS_LINE_GROUPS)
// A ring of 16 slots in which the record at each position follows from that position. It is read GroupSize at a time.
template <std::size_t GroupSize>
class GroupRace {
 public:
  static constexpr std::uint64_t kSlotCount = 16;

  // The reader expects the first group of the lap that starts at `position`.
  explicit GroupRace(std::uint64_t position) : position_(position) {}

  [[nodiscard]] static Update make_update(std::uint64_t position) {
    const auto value = static_cast<std::uint32_t>(position);
    return make_quote(value, value, {value, value, value, value});
  }
  void append_records(std::uint64_t end_position) {
    for (std::uint64_t position = writer_.get_position(); position < end_position; ++position) {
      writer_.append_record(make_update(position), position, 0, 1);
      writer_.commit();
    }
  }
  // Stores another record's words in the next slot without their version, as a writer that crashes there does.
  void write_partial_slot() {
    const std::uint64_t position = writer_.get_position();
    writer_.prepare_rewrite(make_update(1000), position, 0);
  }
  void prepare_rewrite() { writer_.prepare_rewrite(make_update(writer_.get_position()), writer_.get_position(), 0); }

  // True if some execution accepts a wrong record. Without a weakened site, some execution must accept the group.
  bool accepts_wrong_record(const std::function<void()>& write, std::size_t max_deviation_count,
                            const std::optional<OrderingSite>& weakened_site) {
    WriterTrace trace;
    trace.record(write);
    trace.seek(0);
    WeakMemory memory(trace.get_steps(), 0, {max_deviation_count, weakened_site});
    bool has_accepted = false;
    for (bool has_more = true; has_more;) {
      std::array<RecordLine, GroupSize> records;
      bool is_valid = false;
      has_more =
          memory.run_execution([&] { is_valid = GroupSize == kGroupSize ? read_group(records) : read_quad(records); });
      has_accepted = has_accepted || is_valid;
      for (std::uint64_t index = 0; is_valid && index < GroupSize; ++index) {
        if (!is_identical(records[index].update, make_update(position_ + index)) ||
            records[index].sequence != position_ + index)
          return true;
      }
    }
    EXPECT_TRUE(has_accepted || weakened_site);
    return false;
  }

 private:
  [[nodiscard]] bool read_quad(std::span<RecordLine> records) const {
    return Slot::read_quad(slots_.data(), position_, Slot::Lap(position_ / kSlotCount), records.data());
  }
  [[FURLONG_AVX512]] bool read_group(std::span<RecordLine> records) const {
    LineGroup group{};
    const bool is_valid = Slot::read_group(slots_.data(), position_, Slot::Lap(position_ / kSlotCount), group);
    group.store_lines(records.data());
    return is_valid;
  }

  std::array<Slot, kSlotCount> slots_{};
  alignas(64) std::array<std::uint64_t, kSlotCount / 2> index_{};
  std::uint64_t cursor_ = 0;
  RingWriter writer_{{slots_.data(), index_.data(), &cursor_, kSlotCount}, 0};
  std::uint64_t position_;
};

template <std::size_t GroupSize>
bool accepts_overwritten_group(const std::optional<OrderingSite>& weakened_site) {
  GroupRace<GroupSize> race(0);
  race.append_records(race.kSlotCount);
  return race.accepts_wrong_record([&] { race.append_records(3 * race.kSlotCount); }, 2, weakened_site);
}

template <std::size_t GroupSize>
bool accepts_partial_slot(const std::optional<OrderingSite>& weakened_site) {
  GroupRace<GroupSize> race(GroupRace<GroupSize>::kSlotCount);
  race.append_records(race.kSlotCount + GroupSize - 2);
  race.write_partial_slot();
  const auto write = [&] {
    race.prepare_rewrite();
    race.append_records(race.kSlotCount + GroupSize);
  };
  return race.accepts_wrong_record(write, kExhaustive, weakened_site);
}

// Each race needs one ordering of the writer, and one of the reader.
template <std::size_t GroupSize>
void check_group_races() {
  for (const auto accepts_wrong_record : {accepts_overwritten_group<GroupSize>, accepts_partial_slot<GroupSize>}) {
    EXPECT_FALSE(accepts_wrong_record(std::nullopt));
    EXPECT_EQ(std::ranges::count_if(find_ordering_sites(), accepts_wrong_record), 2);
  }
}

TEST(WeakMemory, OneVersionValidatesAGroupOfSlots) {
  if (!can_use_line_groups()) GTEST_SKIP() << "the processor has no AVX-512";
  check_group_races<kGroupSize>();
}

TEST(WeakMemory, OneVersionValidatesFourSlots) { check_group_races<LineQuad::kSize>(); }
#endif

TEST(WeakMemory, FailsWhenAnyOneOrderingIsWeakened) {
  const std::vector<OrderingSite> sites = find_ordering_sites();
  ASSERT_GE(sites.size(), 4U) << "a seqlock alone has four";
  for (const auto& [file, line] : sites) {
    const std::string violation = find_violation({file, line});
    EXPECT_NE(violation, "") << file << ":" << line << " is redundant, or list_races() lacks a race that needs it";
    std::cout << file << ":" << line << " weakened: " << violation << '\n';
  }
}

}  // namespace
}  // namespace furlong::test_support
