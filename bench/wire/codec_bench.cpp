// Bytes and nanoseconds an update of packed frames, for each instruction set and batch size. It checks every update.
// Usage: codec_bench [FEED_FILE...], in any format that `furlong convert` reads.

#include <algorithm>
#include <cstdio>
#include <random>
#include <stdexcept>
#include <string>
#include <vector>

#include "feed/files/open_files.hpp"
#include "feed/generator/generator.hpp"
#include "furlong/clock.hpp"
#include "wire/packed_frame.hpp"

namespace furlong {
namespace {

constexpr std::size_t kUpdateCount = 1'000'000;
constexpr std::size_t kChunkSize = 1200;  // Timed at once. Its input is in the cache, as a sender's is.
constexpr std::size_t kHeaderSize = 96;   // Of a live datagram.
constexpr std::size_t kFrameCapacity = 1472 - kHeaderSize;

std::vector<Update> read_updates(Trace& trace, std::size_t skipped_count) {
  std::vector<Update> updates;
  for (TraceBlock block; updates.size() < skipped_count + kUpdateCount && read_block(trace, block, 4096);) {
    updates.insert(updates.end(), block.updates.begin(), block.updates.end());
  }
  updates.erase(updates.begin(), updates.begin() + static_cast<std::ptrdiff_t>(skipped_count));
  return updates;
}

std::vector<Update> make_random_quotes(unsigned price_bits, unsigned spread_bits, unsigned size_bits,
                                       unsigned time_bits) {
  std::mt19937_64 random(1);
  const auto draw = [&](unsigned bit_count) { return static_cast<std::int64_t>(random() >> (64 - bit_count)); };
  std::vector<Update> updates(kUpdateCount);
  for (Update& update : updates) {
    const Price bid_price = draw(price_bits);
    update = make_quote(random() % 40'000, 1'800'000'000 * kSecondNs + draw(time_bits),
                        {bid_price, bid_price + draw(spread_bits), static_cast<std::uint32_t>(draw(size_bits)),
                         static_cast<std::uint32_t>(draw(size_bits))});
    update.flags = random() % 2;
  }
  return updates;
}

// Feed datagrams of 8 updates on average arrive at 10M updates/s.
std::vector<RecordLine> add_origin_times(const std::vector<Update>& updates) {
  std::mt19937_64 random(2);
  std::vector<RecordLine> records;
  std::int64_t origin_time_ns = 0;
  for (const Update& update : updates) {
    if (random() % 8 == 0) origin_time_ns = static_cast<std::int64_t>(records.size() * 100 / 64 * 64);
    records.push_back({{update, records.size() + 1, origin_time_ns}});
  }
  return records;
}

struct Frame {
  std::span<const std::byte> bytes;
  std::size_t update_count;
  FrameTimes times;
};

void encode_chunk(FrameEncoder& encoder, std::span<const RecordLine> chunk, std::size_t batch_size,
                  std::span<std::byte> buffer, std::vector<Frame>& frames) {
  for (std::size_t first = 0; first < chunk.size(); first += batch_size) {
    for (auto batch = chunk.subspan(first, batch_size); !batch.empty();) {
      const FrameTimes times{batch[0].origin_time_ns, batch[0].update.source_time_ns};
      encoder.begin_frame(buffer.first(kFrameCapacity), times);
      batch = batch.subspan(encoder.add_updates(batch));
      frames.push_back({buffer.first(encoder.finish_frame(!batch.empty())), encoder.get_update_count(), times});
      buffer = buffer.subspan(frames.back().bytes.size());
    }
  }
}

void measure_codec(const std::string& name, std::span<const RecordLine> records, const RowCodec& codec,
                   std::size_t batch_size) {
  FrameEncoder encoder(codec);
  FrameDecoder decoder(codec);
  std::vector<RecordLine> chunk(kChunkSize);
  std::vector<std::byte> buffer(kChunkSize * kMinFrameCapacity + kFrameCapacity);
  std::vector<TimedUpdate> decoded(kChunkSize + kFrameSlackCount);
  std::vector<Frame> frames;
  std::int64_t encode_ns = 0;
  std::int64_t decode_ns = 0;
  std::size_t size = 0;
  std::size_t frame_count = 0;
  std::size_t count = 0;
  for (; count + kChunkSize <= records.size(); count += kChunkSize) {
    std::ranges::copy(records.subspan(count, kChunkSize), chunk.begin());
    frames.clear();
    const std::int64_t start_ns = get_time_ns();
    encode_chunk(encoder, chunk, batch_size, buffer, frames);
    const std::int64_t encoded_ns = get_time_ns();
    TimedUpdate* target = decoded.data();
    for (const Frame& frame : frames) {
      if (decoder.decode_frame(frame.bytes, frame.update_count, frame.times, UINT32_MAX, target) >
          FrameStatus::kExtended) {
        throw std::runtime_error("a frame of " + name + " is malformed");
      }
      target += frame.update_count;
      size += frame.bytes.size();
    }
    decode_ns += get_time_ns() - encoded_ns;
    encode_ns += encoded_ns - start_ns;
    frame_count += frames.size();
    for (std::size_t index = 0; index < kChunkSize; ++index) {
      if (!is_identical(decoded[index].update, chunk[index].update) ||
          decoded[index].origin_time_ns != chunk[index].origin_time_ns) {
        throw std::runtime_error("an update of " + name + " differs: index=" + std::to_string(count + index));
      }
    }
  }
  const auto get_mean = [&](auto total) { return static_cast<double>(total) / static_cast<double>(count); };
  std::printf("%-24s %-8s %5zu %11.2f %14.2f %9.2f %9.2f\n", name.c_str(), codec.name, batch_size, get_mean(size),
              get_mean(size + frame_count * kHeaderSize), get_mean(encode_ns), get_mean(decode_ns));
}

void measure_feed(const std::string& name, const std::vector<Update>& updates, bool has_small_batches = false) {
  const std::vector<RecordLine> records = add_origin_times(updates);
  for (const RowCodec* codec : get_row_codecs()) {
    for (const std::size_t batch_size : {1, 2, 8, 50, 300, 1200}) {
      if (has_small_batches || batch_size == 1200) measure_codec(name, records, *codec, batch_size);
    }
  }
}

}  // namespace
}  // namespace furlong

int main(int argument_count, char** arguments) {
  using namespace furlong;
  std::printf("%-24s %-8s %5s frame_bytes datagram_bytes encode_ns decode_ns\n", "feed", "codec", "batch");
  const GeneratorConfig config{.rate = 1e7};
  Generator generator(config);
  measure_feed("generator", read_updates(generator, std::size_t{3} * config.instrument_count), true);
  measure_feed("hostile", make_random_quotes(47, 32, 20, 26));
  measure_feed("hostile-wide", make_random_quotes(62, 62, 32, 40));
  for (const std::string path : std::span(arguments + 1, arguments + argument_count)) {
    const auto trace = open_files(find_input_files({&path, 1}), {});
    measure_feed(path.substr(path.rfind('/') + 1), read_updates(*trace, 0));
  }
}
