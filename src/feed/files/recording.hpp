#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <string_view>

#include "feed/files/file_io.hpp"
#include "feed/trace.hpp"
#include "furlong/events.hpp"
#include "furlong/instrument_state.hpp"

namespace furlong {

// The recording of docs/feeds.md: one header, then entries until the file ends. There is no count and no trailer, so
// every prefix of a recording is a recording.
inline constexpr std::string_view kRecordingMagic = "FURLRECD";
inline constexpr std::uint32_t kRecordingVersion = 1;

struct RecordingHeader {
  std::array<char, 8> magic{};
  std::uint32_t version = 0;
  std::uint32_t reserved = 0;
  std::int64_t start_time_ns = 0;       // On get_time_ns(), like the entries' times.
  std::int64_t start_wall_time_ns = 0;  // The same instant since the Unix epoch.
  std::array<std::uint64_t, 4> padding{};
};
static_assert(sizeof(RecordingHeader) == 64);

enum class EntryType : std::uint8_t { kUpdate = 1, kGap, kSnapshot, kState, kStatus };

// Followed by the body of its type: an Update, GapBody, SnapshotBody, InstrumentState or nothing.
struct EntryHeader {
  EntryType type{};
  std::uint8_t detail = 0;        // kUpdate: 1 if it was fresh. kGap: the GapCause. kStatus: the Status.
  std::uint8_t valid_fields = 0;  // For a definition, the instrument's after it.
  std::uint8_t reserved = 0;
  std::uint32_t handle_index = 0;  // For kUpdate and kState.
  std::int64_t time_ns = 0;
  std::uint64_t sequence = 0;  // For kGap, the first one missed.
};
static_assert(sizeof(EntryHeader) == 24);

struct GapBody {
  Epoch epoch;
  std::uint64_t last_sequence = 0;
  FeedGap feed_gap{};
};

// state_count entries of type kState follow.
struct SnapshotBody {
  Epoch epoch;
  FeedPosition feed_position;
  std::uint64_t state_count = 0;
};
static_assert(sizeof(GapBody) == 40 && sizeof(SnapshotBody) == 40);

// Replays a recording. Each gap becomes a feed gap, and each snapshot restates every valid field. Opening and reading
// throw std::runtime_error.
[[nodiscard]] std::unique_ptr<Trace> open_recording_trace(const InputFile& file, std::uint32_t max_instruments);

}  // namespace furlong
