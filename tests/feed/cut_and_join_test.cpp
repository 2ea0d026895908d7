#include <random>

#include "feed/dbn_builder.hpp"
#include "feed/files/block_writer.hpp"
#include "feed/files/csv_file.hpp"
#include "feed/files/fixed_record_file.hpp"
#include "feed/fsync_hook.hpp"
#include "feed/recorded_stream.hpp"

// Cutting an input at random points and reading the pieces together gives the whole input's state, or a refusal.
namespace furlong {
namespace {

constexpr int kSeedCount = 250;
constexpr std::int64_t kStepNs = 100 * kMillisecondNs;

using Interval = std::pair<std::size_t, std::size_t>;

class CutAndJoin : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    get_fsync_hook() = [] {};
  }  // Thousands of files are written.
  void TearDown() override { get_fsync_hook() = nullptr; }

  // Few distinct values and several updates at each time, so that equal rows are common.
  TraceBlock make_feed(bool has_faults) {
    TraceBlock block;
    MarketTable table;
    std::int64_t time_ns = 0;
    const auto add_update = [&](const Update& update) {
      table.apply_entry(update);
      block.append(time_ns, update);
    };
    for (int index = 0; index < 120; ++index) {
      if (index != 0 && (index % 8 == 0 || random_() % 3 == 0)) time_ns += kStepNs;
      const auto id = static_cast<std::uint32_t>(random_() % 3);
      const auto price = static_cast<Price>(1 + random_() % 2);
      if (!table.is_defined(id) || !table.get_state(id).has_valid(kDefinitionValid))
        add_update(make_definition(id, time_ns, make_symbol(std::to_string(id))));
      const std::uint64_t choice = random_() % 8;
      if (choice < 4) add_update(make_quote(id, time_ns, {price, 9, 1, 1}));
      if (choice == 4)
        add_update(make_status(id, time_ns, price == 1 ? TradingStatus::kTrading : TradingStatus::kHalted));
      if (choice > 4) add_update(make_trade(id, time_ns, {price, 100}));
      if (!has_faults) continue;
      if (random_() % 10 == 0) table.emit_instrument(id, add_update);
      if (random_() % 30 == 0) add_update(make_invalidation(id, time_ns, kQuoteValid));
      if (random_() % 150 == 0) add_update(make_feed_gap(time_ns));
    }
    return block;
  }

  // Intervals that cover [0, size). With the test's parameter, each may extend into the next.
  std::vector<Interval> choose_intervals(std::size_t size) {
    std::vector<Interval> intervals;
    for (std::size_t begin = 0, end = 0; end < size; begin = end) {
      end = begin + size / 6 + random_() % (size / 3);
      if (end + size / 6 > size) end = size;
      intervals.emplace_back(begin, std::min(size, end + (GetParam() ? random_() % (size / 6) : 0)));
    }
    return intervals;
  }

  std::vector<std::string> cut_records(const std::string& header, const std::vector<std::string>& records) {
    std::vector<std::string> pieces;
    for (const auto& [begin, end] : choose_intervals(records.size()))
      pieces.push_back(fmt::format("{}{}", header, fmt::join(std::span(records).subspan(begin, end - begin), "")));
    return pieces;
  }

  // As `convert --from --to` does.
  std::vector<std::string> cut_ranges(const TraceBlock& feed, decltype(&write_csv_feed) write) {
    std::vector<std::string> pieces;
    for (const auto& [begin, end] : choose_intervals(feed.times_ns.back() / kStepNs + 1)) {
      auto trace = select_time_range(std::make_unique<BufferedTrace>(feed), static_cast<std::int64_t>(begin) * kStepNs,
                                     static_cast<std::int64_t>(end) * kStepNs);
      if (write != write_binary_feed) trace = flatten_snapshots(std::move(trace), [] {});
      OutputFile output(directory_.get_path("range"), WriteMode::kAtomic, true);
      write(*trace, output);
      pieces.push_back(read_file(directory_.get_path("range")));
    }
    return pieces;
  }

  // The state after the updates of each time.
  static std::vector<std::string> describe_states(const TraceBlock& block, std::int64_t end_time_ns) {
    std::vector<std::string> states;
    for (std::int64_t time_ns = 0; time_ns <= end_time_ns; time_ns += kStepNs) {
      const auto count = std::ranges::upper_bound(block.times_ns, time_ns) - block.times_ns.begin();
      states.push_back(describe_valid_fields(compute_state(std::span(block.updates).first(count))));
    }
    return states;
  }

  // Returns the number of seeds whose pieces were refused, with a message that matches refusal_pattern.
  template <typename Cut>
  int count_refusals(bool has_faults, const std::string& refusal_pattern, Cut cut) {
    int refusal_count = 0;
    for (int seed = 0; seed < kSeedCount && !HasFailure(); ++seed) {
      random_.seed(seed);
      const TraceBlock feed = make_feed(has_faults);
      try {
        std::vector<std::string> paths;
        for (const std::string& piece : cut(feed))
          paths.push_back(directory_.write_file(std::to_string(paths.size()), piece));
        const auto actual = describe_states(decode_paths(paths), feed.times_ns.back());
        const auto expected = describe_states(feed, feed.times_ns.back());
        for (std::size_t step = 0; step < expected.size() && !HasFailure(); ++step)
          EXPECT_EQ(actual[step], expected[step]) << "seed=" << seed << " step=" << step;
      } catch (const std::runtime_error& error) {
        EXPECT_THAT(error.what(), testing::ContainsRegex(refusal_pattern)) << "seed=" << seed;
        ++refusal_count;
      }
    }
    return refusal_count;
  }

  TemporaryDirectory directory_;
  std::mt19937_64 random_{0};
};

INSTANTIATE_TEST_SUITE_P(Pieces, CutAndJoin, testing::Bool(),
                         [](const auto& parameter) { return parameter.param ? "Overlapping" : "Adjacent"; });

TEST_P(CutAndJoin, CsvByRows) {
  const auto cut = [this](const TraceBlock& feed) {
    std::istringstream text(encode_trace(feed, write_csv_feed));
    std::vector<std::string> rows;
    for (std::string row; std::getline(text, row);) rows.push_back(row + "\n");
    return cut_records(rows.front(), {rows.begin() + 1, rows.end()});
  };
  EXPECT_LT(count_refusals(false, "remove the (overlap|repeated rows)", cut), kSeedCount / 3);
  // A piece that starts with a refresh or a feed gap resembles a range.
  EXPECT_LT(count_refusals(true, "remove the (overlap|repeated rows)|cannot be merged", cut), kSeedCount * 3 / 4);
}

TEST_P(CutAndJoin, CsvByRowsThatRestateNothing) {
  const auto cut = [this](const TraceBlock& feed) {
    std::istringstream text(encode_trace(feed, write_csv_feed));
    std::vector<std::string> records;
    for (std::string row; std::getline(text, row);) {
      const bool is_restatement = row.ends_with(",2") || row.ends_with(",3");
      if (!is_restatement && row.find(",feed_gap,") == std::string::npos) records.emplace_back();
      records.back() += row + "\n";
    }
    return cut_records(records.front(), {records.begin() + 1, records.end()});
  };
  EXPECT_LT(count_refusals(true, "remove the (overlap|repeated rows)", cut), kSeedCount / 3);
}

TEST_P(CutAndJoin, CsvByTime) {
  const auto cut = [this](const TraceBlock& feed) { return cut_ranges(feed, write_csv_feed); };
  EXPECT_EQ(count_refusals(true, "cannot be merged", cut), kSeedCount);
}

TEST_P(CutAndJoin, FeedFileByTime) {
  const auto cut = [this](const TraceBlock& feed) { return cut_ranges(feed, write_binary_feed); };
  EXPECT_EQ(count_refusals(true, "must not overlap", cut) != 0, GetParam());
}

// The remedy for CSV ranges.
TEST_P(CutAndJoin, CsvOfFeedFilesByTime) {
  const auto cut = [this](const TraceBlock& feed) {
    const std::vector<std::string> pieces = cut_ranges(feed, write_binary_feed);
    std::vector<InputFile> files;
    files.reserve(pieces.size());
    for (const std::string& piece : pieces)
      files.push_back({directory_.write_file(fmt::format("range{}", files.size()), piece)});
    return std::vector{export_csv(open_files(files, {}))};
  };
  EXPECT_EQ(count_refusals(true, "must not overlap", cut) != 0, GetParam());
}

// These files all start at time 0.
TEST_P(CutAndJoin, FixedRecordsByTime) {
  const auto cut = [this](const TraceBlock& feed) { return cut_ranges(feed, write_fixed_record_feed); };
  EXPECT_EQ(count_refusals(true, "must not overlap", cut), kSeedCount);
}

TEST_P(CutAndJoin, RecordingByBlocks) {
  const auto cut = [this](TraceBlock feed) {
    RecordingOutput output({.path = directory_.get_path("day"), .should_overwrite = true, .rotate_size_bytes = 1}, 0);
    std::size_t index = 0;
    for (const auto& [begin, end] : choose_intervals(feed.updates.size())) {
      output.write_block(feed.get_buffer().get_part(index, end - index));
      index = end;
    }
    output.finish();
    std::vector<std::string> pieces;
    for (const InputFile& part : find_input_files(std::array{directory_.get_path("day.*")}))
      pieces.push_back(read_file(part.path));
    return pieces;
  };
  EXPECT_EQ(count_refusals(true, "^$", cut), 0);
}

TEST_P(CutAndJoin, DbnByRecords) {
  const auto cut = [this](const TraceBlock& feed) {
    const std::string header = DbnBuilder(3, {}).get_bytes();
    std::vector<std::string> records;
    for (const Update& update : feed.updates) {
      DbnBuilder builder(3, {});
      const std::uint32_t id = update.instrument_id;
      const auto sequence = static_cast<std::uint32_t>(records.size() + 1);
      if (update.kind == UpdateKind::kDefinition) continue;
      if (update.kind == UpdateKind::kQuote) builder.add_book(id, 'A', {}, update.quote);
      if (update.kind == UpdateKind::kTrade) builder.add_trade(id, update.trade).put_value(44, sequence);
      if (update.kind == UpdateKind::kStatus)
        builder.add_status(id, update.status == TradingStatus::kTrading ? 7 : 8, '~');
      builder.put_value(8, update.source_time_ns)
          .put_value(update.kind == UpdateKind::kStatus ? 16 : 32, update.source_time_ns);
      records.push_back(builder.get_bytes().substr(header.size()));
    }
    return cut_records(header, records);
  };
  EXPECT_EQ(count_refusals(false, "^$", cut), 0);
}

}  // namespace
}  // namespace furlong
