// Usage: PROGRAM DIRECTORY LAST_SEQUENCE. Continues the SharedStream, with a control record of a new kind before each
// update.

#include "segment/later_release/shared_stream.hpp"

static_assert(furlong::SegmentGeometry{}.added_field == 7 && furlong::StreamState{}.added_field == 7 &&
              furlong::TableEntry{}.last_spare_word == 7);

int main(int argc, char** argv) {
  using namespace furlong;
  using namespace furlong::test_support;
  if (argc != 3) return 2;
  const bool has_resumed = SharedStream(argv[1]).write_until(std::stoull(argv[2]), [](SegmentWriter& writer) {
    Update record{.kind = UpdateKind{200}, .flags = 0xFF, .source_time_ns = -1};
    record.payload_words = {UINT64_MAX, 1, 2};
    writer.append_update(record, writer.get_state().origin_time_ns);
  });
  return has_resumed ? kResumedStatus : kInstalledStatus;
}
