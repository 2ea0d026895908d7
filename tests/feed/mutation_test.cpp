#include <spdlog/spdlog.h>

#include <cstdlib>
#include <random>

#include "feed/dbn_builder.hpp"
#include "feed/files/block_writer.hpp"
#include "feed/files/csv_file.hpp"
#include "feed/files/fixed_record_file.hpp"
#include "feed/parser_contract.hpp"
#include "feed/recorded_stream.hpp"

namespace furlong {
namespace {

TraceBlock make_sample_trace() {
  TraceBlock block =
      read_all(*make_trace({.generator = {.instrument_count = 2, .update_count = 16}, .refresh_cycle_ns = kSecondNs}, 2,
                           TraceUse::kConversion));
  block.updates.back() = make_feed_gap(0, 3);
  return block;
}

std::vector<std::string> make_dbn_samples() {
  std::vector<std::string> samples;
  for (const int version : {1, 2, 3}) {
    DbnBuilder builder(version, {{"A", 20201228, 20201229, "1"}});
    builder.add_book(1, 'T', {1, 2}, {1, 2, 3, 4})
        .add_definition(2, "B")
        .add_status(2, 7, 'Y')
        .add_symbol_mapping(3, "C");
    samples.push_back(builder.add_trade(3, {1, 1}).get_bytes());
  }
  samples.push_back(compress_zstd(samples.back()));
  return samples;
}

std::string make_recording_sample() {
  RecordedStream stream(0);
  for (const std::size_t count : {10, 10, 2000}) {
    stream.publish_updates(count);
    stream.record_all();
  }
  stream.publish_feed_gap();
  stream.record_all();
  stream.start_session(8);
  stream.record_all();
  stream.publish_updates(10);
  return stream.record_all();
}

std::string make_datagram_sample() {
  const TraceBlock block = make_sample_trace();
  FeedEncoder encoder({kContractStream}, UINT8_MAX);
  std::string sample;
  for (const std::size_t index : {0, 6, 3, 3, 12, 14, 9}) {
    FeedBatch message{kContractTimeNs, index + 1, kContractTimeNs, 0,
                      std::span(block.updates).subspan(index, index % 7 == 0 ? 0 : 3)};
    const std::span<const std::byte> datagram = encoder.encode_batch(message).bytes;
    const std::string bytes(reinterpret_cast<const char*>(datagram.data()), datagram.size());
    sample += std::string{static_cast<char>(bytes.size()), '\0'} + bytes;
  }
  return sample;
}

std::string make_repair_sample() {
  constexpr char kAnswerOnLineA = 4;
  std::string sample;
  const auto append_datagram = [&](std::span<const std::byte> datagram, char control) {
    sample += {static_cast<char>(datagram.size()), control};
    sample.append(reinterpret_cast<const char*>(datagram.data()), datagram.size());
  };
  const TraceBlock block = make_sample_trace();
  FeedEncoder encoder({kContractStream}, UINT8_MAX, true);
  for (const std::size_t index : {0, 6, 3, 12, 21}) {
    FeedBatch message{kContractTimeNs, index + 1, kContractTimeNs, 0,
                      std::span(block.updates).subspan(index % 21, index == 21 ? 0 : 3)};
    append_datagram(encoder.encode_batch(message).bytes, index == 3 ? kAnswerOnLineA : '\0');
  }
  FeedRepairCodec codec({kContractStream});
  append_datagram(codec.encode_message({{.type = MessageType::kFeedRepairStatus}, kContractTimeNs, 3, 1, 10, 3, 1}),
                  kAnswerOnLineA);
  append_datagram(codec.encode_message({.session_start_ns = kContractTimeNs, .first_sequence = 2},
                                       std::array{Range{2, 9}, Range{12, 40}}),
                  '\0');
  return sample;
}

std::vector<std::string> make_samples(const std::string& format) {
  if (format == "csv") return {encode_trace(make_sample_trace(), write_csv_feed)};
  if (format == "binary")
    return {encode_trace(make_sample_trace(), write_fixed_record_feed),
            encode_trace(make_sample_trace(), write_binary_feed)};
  if (format == "dbn") return make_dbn_samples();
  if (format == "recording") return {make_recording_sample(), read_stored_file("version_1.recording").substr(0, 2000)};
  return {format == "repair" ? make_repair_sample() : make_datagram_sample()};
}

void mutate_bytes(std::string& bytes, std::mt19937_64& random) {
  constexpr std::string_view kSpecialBytes{"\0\x01\x06\x7F\x80\xFF\",\n.-e", 12};
  const std::size_t index = random() % bytes.size();
  switch (random() % 8) {
    case 0:
      bytes.resize(index + 1);
      break;
    case 1:
      bytes.insert(index, bytes.substr(random() % bytes.size(), random() % 130));
      break;
    case 2:
    case 3:
      bytes[index] = static_cast<char>(random());
      break;
    default:
      bytes[index] = kSpecialBytes[random() % kSpecialBytes.size()];
  }
}

// Lets a mutation of a version 2 file reach the checks behind the checksums.
void repair_checksums(std::string& text) {
  const auto bytes = std::as_bytes(std::span(text));
  if (!text.starts_with("FURL") || text.size() < sizeof(BlockFileHeader) || text[8] != kBlockFormatVersion) return;
  auto file_header = read_unaligned<BlockFileHeader>(bytes, 0);
  file_header.checksum = compute_header_checksum(file_header);
  std::memcpy(text.data(), &file_header, sizeof(file_header));
  for (std::size_t offset = sizeof(file_header); offset + sizeof(BlockHeader) <= text.size();) {
    auto header = read_unaligned<BlockHeader>(bytes, offset);
    if (header.payload_size > text.size() - offset - sizeof(header)) return;
    header.payload_checksum = compute_file_checksum(bytes.subspan(offset + sizeof(header), header.payload_size));
    header.checksum = compute_header_checksum(header, offset + file_header.checksum);
    std::memcpy(&text[offset], &header, sizeof(header));
    offset += sizeof(header) + header.payload_size;
  }
}

// Saves a sample as a libFuzzer seed, if $FURLONG_CORPUS_DIRECTORY asks for that.
void save_seed(const std::string& format, const std::string& sample) {
  const char* const corpus_directory = std::getenv("FURLONG_CORPUS_DIRECTORY");  // NOLINT(concurrency-mt-unsafe)
  if (corpus_directory == nullptr) return;
  const auto directory = std::filesystem::path(corpus_directory) / format;
  std::filesystem::create_directories(directory);
  std::ofstream(directory / std::to_string(sample.size()), std::ios::binary) << sample;
}

class Parser : public testing::TestWithParam<std::string> {};
INSTANTIATE_TEST_SUITE_P(Each, Parser, testing::Values("csv", "binary", "dbn", "recording", "datagram", "repair"),
                         [](const auto& test) { return test.param; });

TEST_P(Parser, KeepsItsContractUnderMutation) {
  spdlog::set_level(spdlog::level::err);
  std::mt19937_64 random(1);  // NOLINT(bugprone-random-generator-seed): the test must be reproducible.
  for (const std::string& sample : make_samples(GetParam())) {
    save_seed(GetParam(), sample);
    ASSERT_TRUE(check_parser_contract(GetParam(), sample).is_accepted);
    std::array<int, 2> counts{};
    for (int iteration = 0; iteration < 3000; ++iteration) {
      std::string bytes = sample;
      for (std::uint64_t count = 1 + random() % 4; count != 0; --count) mutate_bytes(bytes, random);
      if (iteration % 2 == 0) repair_checksums(bytes);
      const ContractResult result = check_parser_contract(GetParam(), bytes);
      ASSERT_EQ(result.violation, "") << testing::PrintToString(bytes);
      ++counts.at(result.is_accepted ? 1 : 0);
    }
    EXPECT_THAT(counts, testing::Each(testing::Gt(0))) << "the mutations must reach both outcomes";
  }
}

}  // namespace
}  // namespace furlong
