#pragma once

#include <memory>

#include "protocol/message_decoder.hpp"
#include "protocol/racing/racing_writer.hpp"

namespace furlong {

// The helper of a Receiver: it appends the mirror group's live data if that directly continues the ring. The caller
// also passes every datagram on to the Receiver, which therefore sees both groups as it does without a helper.
class MirrorRacer {
 public:
  // The arguments must outlive it. No other thread may change `config`.
  MirrorRacer(const ClusterConfig& config, std::uint32_t host_index, RacingWriter& writer);

  // False if the ring still lacks some of its live data. now_ns is a time after the receive call.
  bool on_datagrams(const DatagramBatch& batch, const Endpoint& source, std::int64_t now_ns) noexcept;

 private:
  bool append_data(const DataMessage& data, std::int64_t now_ns) noexcept;

  RacingWriter& writer_;
  std::unique_ptr<Counters> decoder_counters_ = std::make_unique<Counters>();  // The Receiver counts each datagram.
  MessageDecoder decoder_;
};

}  // namespace furlong
