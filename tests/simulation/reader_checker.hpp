#pragma once

#include <map>
#include <optional>

#include "furlong/subscriber.hpp"
#include "simulation/feed_model.hpp"
#include "simulation/host.hpp"

namespace furlong::simulation {

// What all readers of a run are checked against.
struct Truth {
  const FeedModel& feed;
  std::int64_t max_age_ns = 0;
  bool allows_feed_gaps = true;
  std::map<Epoch, std::uint32_t> epoch_hosts;
  // By host index and update index: when the update reached that publisher's host, or would have if not lost.
  std::vector<std::vector<std::int64_t>> arrivals_ns;
  // By epoch and sequence: the feed index that follows it, as the first reader there saw it.
  std::map<Epoch, std::map<std::uint64_t, std::uint64_t>> numbering;
  std::uint64_t digest = 0;  // Of every event that any reader saw.
  std::uint64_t fresh_answer_count = 0;
};

// A real Subscriber and the checks of P1, P2, P4, P6 and P7 on what it reports. A violation is a std::runtime_error.
class ReaderChecker {
 public:
  ReaderChecker(Truth& truth, const Host& host, Random& random);

  void step(std::int64_t true_ns);
  void check_all_states(bool requires_validity) const;

  [[nodiscard]] Status get_status() const { return status_; }
  [[nodiscard]] Epoch get_epoch() const { return epoch_; }
  [[nodiscard]] std::string describe_staleness() const { return subscriber_.describe_staleness(); }

  void on_update(const Update& update, const Delivery& delivery);
  void on_gap(const Gap& gap);
  void on_snapshot(const Snapshot& snapshot);
  void on_status(Status status);

  std::int64_t paused_until_ns = 0;
  std::int64_t slow_until_ns = 0;

 private:
  [[nodiscard]] SubscriberOptions draw_options();
  void skip_unsubscribed(std::uint64_t sequence);
  void check_numbering();
  void check_state(std::uint32_t symbol_index, bool requires_validity) const;
  void check_changes(const Snapshot& snapshot) const;
  void check_feed_position(const Snapshot& snapshot) const;
  void check_restated_field(const Update& update, InstrumentHandle instrument) const;
  void check_age();
  void check_fresh_query();

  Truth& truth_;
  const Host& host_;
  Random& random_;
  std::vector<bool> is_subscribed_;  // By symbol index.
  bool has_new_segment_ = false;     // Since the last snapshot.
  std::vector<bool> is_defined_;     // By symbol index, as of the last update or snapshot delivered.
  Subscriber subscriber_;

  std::int64_t true_ns_ = 0;
  Epoch epoch_;
  std::uint64_t next_sequence_ = 0;
  FeedPosition feed_position_;
  std::optional<Gap> open_gap_;
  Status status_ = Status::kStale;
  std::optional<std::int64_t> stale_since_ns_;
};

}  // namespace furlong::simulation
