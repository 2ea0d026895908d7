#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "client/instrument_table.hpp"

// The client reads no file and links no codec. src/feed/files implements these two classes.
namespace furlong {

// One subscriber's pass over a recording.
//
// Invariant: each recorded update of a followed symbol, after the start and up to get_position(), has been returned
// once, and a gap has covered each range of sequences that the recording lacks.
class RecordingReplay {
 public:
  enum class Result : std::uint8_t {
    kUpdate,  // In PollBatch::past_update and past_delivery.
    kGap,     // In PollBatch::gap.
    kYield,   // The poll must end: it has read a block, or the next update has another epoch.
    kAtEnd,   // Until the recorder writes more.
  };

  virtual ~RecordingReplay() = default;
  // It gives handles to the symbols that `table` selects.
  [[nodiscard]] virtual Result read_next(InstrumentTable& table, detail::PollBatch& batch) noexcept = 0;
  // It has a zero epoch until the replay has reached its start time.
  [[nodiscard]] virtual ReaderPosition get_position() const noexcept = 0;
};

class Recording {
 public:
  virtual ~Recording() = default;
  // Throws std::runtime_error.
  [[nodiscard]] virtual std::unique_ptr<RecordingReplay> start_replay(const std::string& stream,
                                                                      const ReaderPosition& start_after) const = 0;
};

}  // namespace furlong
