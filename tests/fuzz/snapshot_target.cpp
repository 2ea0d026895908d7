// The real chunks of several snapshots reach a Receiver in any order and number. It must install one of them whole.

#include "fuzz/protocol_host.hpp"
#include "fuzz/querying_reader.hpp"
#include "protocol/batch_encoder.hpp"
#include "protocol/receiver/receiver.hpp"
#include "protocol/state_table.hpp"

namespace furlong::test_support {
namespace {

struct Source {
  StreamPosition position;
  std::vector<InstrumentState> entries;  // The instruments, and then the former symbols.
};

// States of one feed at up to four points, in one or more epochs.
std::vector<Source> read_sources(FuzzInput& input) {
  StateTable table(kFuzzMaxInstruments);
  table.reset(1);
  Epoch epoch{1, 0};
  std::vector<Source> sources(1 + input.read_below(4));
  for (Source& source : sources) {
    if (input.read_one_in(4)) ++epoch.counter;
    for (std::uint32_t count = input.read_below(24); count != 0; --count) {
      table.apply(std::array{input.read_update(kFuzzMaxInstruments)});
    }
    const std::span entries = table.make_snapshot_entries();
    source = {table.get_position(), {entries.begin(), entries.end()}};
    source.position.epoch = epoch;
  }
  return sources;
}

bool is_installed(const Source& source, const SegmentWriter& writer) {
  const StreamState& state = writer.get_state();
  if (state.epoch != source.position.epoch || state.next_sequence != source.position.next_sequence ||
      state.instrument_count != source.position.instrument_count) {
    return false;
  }
  for (std::uint32_t instrument_id = 0; instrument_id < state.instrument_count; ++instrument_id) {
    if (writer.get_entry(instrument_id) != source.entries[instrument_id]) return false;
  }
  return std::ranges::equal(writer.get_former_symbols(), std::span(source.entries).subspan(state.instrument_count), {},
                            &FormerSymbol::to_entry);
}

}  // namespace

bool run_snapshot_input(FuzzInput input) {
  test_time_ns = TestHost::kStartTimeNs;
  const ClusterConfig config = make_fuzz_cluster(TransportKind::kMulticast);
  ProtocolHost host(config, 3);
  Receiver receiver(host.context, host.writer);
  BatchEncoder encoder(config);
  QueryingReader reader(host.segment.get_bytes(), {});
  QueryingReader filtered_reader(host.segment.get_bytes(), {"A", "B"});
  const std::vector<Source> sources = read_sources(input);

  bool is_patched = false;  // With a right checksum, so the content can be anything, but nothing may crash.
  while (!input.is_exhausted()) {
    const Source& source = sources[input.read_below(sources.size())];
    const bool is_former = source.position.former_symbol_count != 0 && input.read_one_in(3);
    const Range indexes = get_index_range(source.position, is_former ? kFirstFormerIndex : 0);
    const std::uint64_t begin = indexes.begin + input.read_below(indexes.get_size());
    const Range ids{begin, begin + 1 + input.read_below(indexes.end - begin)};
    const std::span entries = source.entries;
    const std::uint64_t instrument_count = source.position.instrument_count;
    const EntrySpan part{indexes.begin,
                         is_former ? entries.subspan(instrument_count) : entries.first(instrument_count)};
    const std::uint64_t base_sequence = input.read_one_in(3) ? input.read_below(source.position.next_sequence) : 0;
    const DatagramBatch batch = encoder.encode_chunks(source.position, part, ids, base_sequence);
    std::vector<std::byte> bytes(batch.bytes.begin(), batch.bytes.end());
    while (input.read_one_in(32)) {
      const std::span datagram = std::span(bytes).first(std::min(batch.datagram_size, bytes.size()));
      input.patch_bytes(datagram);
      write_checksum(datagram);
      is_patched = true;
    }
    receiver.on_datagrams({bytes, batch.datagram_size}, host.context.get_endpoint(input.read_below(3), Port::kRecovery),
                          test_time_ns);
    test_time_ns += input.read_below(4) * kMillisecondNs;
    receiver.on_live_socket_drained(test_time_ns);
    receiver.poll(test_time_ns);
    reader.poll();
    filtered_reader.poll();
    host.require_monotonic_position();
    require(is_patched || !host.writer.has_table() ||
                std::ranges::any_of(sources, [&](const Source& sent) { return is_installed(sent, host.writer); }),
            "an installed table is one of the snapshots that were sent");
  }
  return host.writer.has_table();
}

}  // namespace furlong::test_support
