#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <random>

#include "feed/recorded_stream.hpp"

namespace furlong {
namespace {

std::string replay_valid_fields(const std::string& recording) {
  return describe_valid_fields(compute_state(replay_trace(open_bytes(recording))));
}

std::ptrdiff_t count_gaps(const std::string& recording) {
  return std::ranges::count(decode_bytes(recording).updates, UpdateKind::kFeedGap, &Update::kind);
}

TEST(Recording, ReplaysWithoutAGapUnlessTheReaderHadOne) {
  RecordedStream stream(1);
  stream.publish_updates(500);
  stream.record_all();
  stream.publish_updates(500);
  EXPECT_EQ(count_gaps(stream.record_all()), 0);
  stream.publish_updates(3 * RecordedStream::kRingSlots);
  const std::string recording = stream.record_all();
  EXPECT_EQ(stream.get_totals().gap_count, 1U);
  EXPECT_EQ(count_gaps(recording), 1);
  EXPECT_THAT(replay_valid_fields(recording), testing::HasSubstr("SYM0 valid=31"));
  EXPECT_EQ(replay_valid_fields(recording), describe_valid_fields(stream.get_reader_state()));
}

TEST(Recording, ReplaysToTheReadersStateAfterAnyLapsFeedGapsAndEpochs) {
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    std::mt19937_64 random(seed);
    RecordedStream stream(
        seed, seed % 3 == 0 ? std::vector<std::string>{"SYM12", "SYM1", "SYM6", "NONE"} : std::vector<std::string>{});
    for (int step = 0; step < 40; ++step) {
      stream.publish_random_step(random);
      if (random() % 2 == 0) continue;
      const std::string recording = stream.record_all();
      ASSERT_EQ(replay_valid_fields(recording), describe_valid_fields(stream.get_reader_state()))
          << "seed=" << seed << " step=" << step;
    }
  }
}

std::string make_recording(std::initializer_list<std::size_t> update_counts) {
  RecordedStream stream(1);
  for (const std::size_t count : update_counts) {
    stream.publish_updates(count);
    stream.record_all();
  }
  return stream.finish_recording();
}

TEST(Recording, EveryPrefixReplaysAsAPrefix) {
  for (const std::string& recording :
       {make_recording({20, 20, 3000, 20}), read_stored_file("version_1.recording").substr(0, 3000)}) {
    const std::vector<Update> complete = decode_bytes(recording).updates;
    for (std::size_t size = sizeof(BlockFileHeader); size < recording.size(); ++size) {
      const std::vector<Update> updates = decode_bytes(recording.substr(0, size)).updates;
      ASSERT_LE(updates.size(), complete.size());
      ASSERT_TRUE(std::equal(updates.begin(), updates.end(), complete.begin())) << size;
    }
  }
}

// After a power loss, a file can have its full size while its last sectors read as zeros.
TEST(Recording, UnwrittenSectorsReplayAsAPrefix) {
  for (const std::string& recording :
       {make_recording({20, 200, 3000, 200, 900}), read_stored_file("version_1.recording")}) {
    ASSERT_GT(recording.size(), 4096U);
    for (std::size_t size = 512; size + 512 < recording.size(); size += 512) {
      const std::string written = recording.substr(0, size);
      const std::string unwritten(recording.size() - size, '\0');
      ASSERT_EQ(decode_bytes(written + unwritten).updates, decode_bytes(written).updates) << size;
    }
    EXPECT_EQ(decode_bytes(recording + std::string(4096, '\0')).updates, decode_bytes(recording).updates);
  }
}

TEST(Recording, RejectsEveryFlippedBit) {
  const std::string recording = make_recording({10, 10});
  for (std::size_t bit_index = 0; bit_index < 8 * recording.size(); ++bit_index) {
    ASSERT_THAT([&] { decode_bytes(flip_bit(recording, bit_index)); }, throws_error("input: ")) << bit_index;
  }
}

TEST(Recording, OfVersion1RejectsDamageAndOtherVersions) {
  std::string recording = read_stored_file("version_1.recording");
  EXPECT_THAT([&] { decode_bytes(recording, 2); }, throws_error("handle_index=2 must be below max_instruments=2"));
  recording[64] = 9;
  EXPECT_THAT([&] { decode_bytes(recording); }, throws_error("entry at byte 64: unexpected entry type 9"));
  recording[8] = 3;
  EXPECT_THAT([&] { decode_bytes(recording); }, throws_error("version=3; expected 1 or 2"));
}

// The highest age that the newest message reaches while a publisher plays `recording` with a refresh cycle.
std::int64_t measure_max_replay_age_ns(const std::string& recording) {
  const MemoryFile file(recording);
  const auto source = make_paced_source({.source = FeedSourceKind::kFile,
                                         .path = file.get_input().path,
                                         .refresh_cycle_ns = 100 * kMillisecondNs,
                                         .start_time_ns = 1},
                                        100);
  std::int64_t arrival_time_ns = 0;
  std::int64_t max_age_ns = 0;
  for (std::int64_t now_ns = 1; now_ns < 5 * kSecondNs; now_ns += kMillisecondNs) {
    while (const FeedBatch* message = source->poll(now_ns)) arrival_time_ns = message->arrival_time_ns;
    max_age_ns = std::max(max_age_ns, now_ns - arrival_time_ns);
  }
  return max_age_ns;
}

TEST(Recording, ReplaysAnOutageAsStaleWhetherOrNotTheRecorderRanDuringIt) {
  const auto is_three_seconds = testing::AllOf(testing::Gt(2900 * kMillisecondNs), testing::Lt(3200 * kMillisecondNs));
  for (const int poll_count : {1, 300}) {
    RecordedStream stream(1);
    stream.publish_updates(50);
    for (int index = 0; index < poll_count; ++index) {
      stream.record_all();
      RecordedStream::get_clock_ns() += 3 * kSecondNs / poll_count;
    }
    stream.publish_updates(50);
    EXPECT_THAT(measure_max_replay_age_ns(stream.finish_recording()), is_three_seconds);
  }
  EXPECT_THAT(measure_max_replay_age_ns(read_stored_file("version_1.recording")), is_three_seconds);
  EXPECT_LT(measure_max_replay_age_ns(make_recording({50, 50})), 2 * kMillisecondNs);
}

TEST(Recording, ThatEndsInsideASnapshotHasNoValidFieldAndStillConverts) {
  TraceBlock block;
  block.append(0, make_position_marker(kSnapshotBeginMarker, {}));
  block.append(0, make_definition(0, 0, make_symbol("A")));
  const TemporaryDirectory directory;
  RecordingOutput({.path = directory.get_path("recording")}, 0).write_block(block.get_buffer());
  const std::string recording = read_file(directory.get_path("recording"));
  EXPECT_EQ(count_gaps(recording), 1);
  EXPECT_EQ(replay_valid_fields(encode_trace(read_all(*open_bytes(recording)), write_binary_feed)), "");
}

TEST(Recording, RotatesWithoutLosingAnUpdateAndEachPartStandsAlone) {
  RecordedStream whole(1);
  RecordedStream rotated(1, {}, 2000);
  for (RecordedStream* stream : {&whole, &rotated}) {
    for (int step = 0; step < 30; ++step) {
      if (step == 7) stream->publish_feed_gap();
      stream->publish_updates(step == 12 ? 3000 : 200);
      stream->record_all();
    }
    stream->finish_recording();
  }
  const std::vector<InputFile> parts = find_input_files(std::array{rotated.get_path() + ".*"});
  ASSERT_GT(parts.size(), 5U);
  EXPECT_TRUE(decode_paths({rotated.get_path() + ".*"}).updates == decode_paths({whole.get_path()}).updates);
  const std::string expected = describe_valid_fields(rotated.get_reader_state());
  EXPECT_EQ(replay_valid_fields(read_file(parts.back().path)), expected);

  const TraceBlock without_middle = decode_paths({parts.back().path, parts.front().path});
  EXPECT_EQ(std::ranges::count(without_middle.updates, UpdateKind::kFeedGap, &Update::kind), 1);
  EXPECT_EQ(describe_valid_fields(compute_state(without_middle.updates)), expected);

  const FileTime middle{without_middle.times_ns.back() / 2, true};
  EXPECT_EQ(
      describe_valid_fields(compute_state(decode_paths({rotated.get_path() + ".*"}, {.begin_time = middle}).updates)),
      expected);
  EXPECT_THAT([&] { RecordingOutput({.path = rotated.get_path(), .rotate_interval_ns = 1}, 0); },
              throws_error("another recorder is writing"));
}

}  // namespace
}  // namespace furlong
