// Two real threads race on a small ring, and are paused for many laps.

#include <gtest/gtest.h>
#include <pthread.h>

#include <atomic>
#include <chrono>
#include <csignal>
#include <random>
#include <thread>

#include "support/raced_stream.hpp"

namespace furlong {
namespace {

using namespace std::chrono_literals;
using test_support::RacedStream;

class RacingThreads : public testing::Test, public RacedStream {
 protected:
  static constexpr std::uint64_t kRingSlots = 4096;

  RacingThreads() : RacedStream(kRingSlots) {
    threads_[0] = std::jthread([this](const std::stop_token& stop_token) { run_owner(stop_token); });
    threads_[1] = std::jthread([this](const std::stop_token& stop_token) { run_helper(stop_token); });
  }

  // Returns the number of updates that the other thread has appended meanwhile.
  std::uint64_t pause_inside_claim(Racer racer) {
    paused_racer_ = static_cast<int>(racer);
    while (!is_paused_) std::this_thread::yield();
    const std::uint64_t first_sequence = next_sequence_;
    std::this_thread::sleep_for(1s);
    const std::uint64_t count = next_sequence_ - first_sequence;
    paused_racer_ = -1;
    return count;
  }
  void wait_for_laps(std::uint64_t lap_count) const {
    for (const std::uint64_t end = next_sequence_ + lap_count * kRingSlots; next_sequence_ < end;)
      std::this_thread::yield();
  }

  void stop_and_check() {
    // A few laps take less than a time slice, so the helper need not have won a claim yet.
    const std::int64_t deadline_ns = get_time_ns() + 20 * kSecondNs;
    while ((*counters)[Counter::kMirrorThreadUpdates].get() == 0 && get_time_ns() < deadline_ns) wait_for_laps(1);
    threads_ = {};
    race->stop_race();
    EXPECT_EQ(wrong_slot_count_, 0U);
    EXPECT_GT((*counters)[Counter::kMirrorThreadUpdates].get(), 0U);
    std::array<InstrumentState, kInstrumentCount> states{};
    for (std::uint64_t sequence = 1; sequence < writer->get_state().next_sequence; ++sequence) {
      const Update update = make_update(sequence);
      detail::apply_update(states[update.instrument_id], update, sequence, {});
    }
    for (std::uint32_t instrument_id = 0; instrument_id < kInstrumentCount; ++instrument_id) {
      EXPECT_EQ(writer->get_entry(instrument_id).sequence, states[instrument_id].sequence);
      EXPECT_EQ(writer->get_entry(instrument_id).volume, states[instrument_id].volume);
    }
  }

  std::array<std::jthread, 2> threads_;  // By Racer.

 private:
  // Each input starts at a sequence that is in the ring already, or is the next.
  bool append_input(Racer racer, std::minstd_rand& random) {
    const std::uint64_t begin = next_sequence_.load(std::memory_order_relaxed);
    const std::uint64_t end = begin + 1 + random() % 200;
    const bool is_appended = append_range(racer, begin, end, [&](std::uint64_t sequence) {
      for (; paused_racer_.load(std::memory_order_relaxed) == static_cast<int>(racer); std::this_thread::sleep_for(1ms))
        is_paused_ = true;
      return make_update(sequence);
    });
    if (is_appended) raise_next_sequence(end);
    return is_appended;
  }
  // Relaxed, so that it hides no missing ordering from ThreadSanitizer.
  void raise_next_sequence(std::uint64_t end) {
    for (std::uint64_t sequence = 0;
         sequence < end && !next_sequence_.compare_exchange_weak(sequence, end, std::memory_order_relaxed);) {
    }
  }

  void run_owner(const std::stop_token& stop_token) {
    for (std::minstd_rand random(1); !stop_token.stop_requested();) {
      if (!race->is_racing() || random() % 16 == 0 || !append_input(Racer::kOwner, random)) {
        race->stop_race();
        const StreamState& state = writer->get_state();
        writer->append_heartbeat(state.origin_time_ns);
        for (int count = 0; count < 50; ++count)
          writer->append_update(make_update(state.next_sequence), state.origin_time_ns);
        raise_next_sequence(state.next_sequence);
        start_race();
      }
      if (random() % 8 == 0) check_slots();
    }
  }
  void run_helper(const std::stop_token& stop_token) {
    for (std::minstd_rand random(2); !stop_token.stop_requested();) {
      if (!append_input(Racer::kHelper, random)) std::this_thread::yield();
    }
  }

  // On the owner, for the last half lap, which no other thread can overwrite meanwhile. A late store would be in it.
  void check_slots() {
    const StreamState& state = writer->get_state();
    std::uint64_t sequence = state.next_sequence;
    for (std::uint64_t distance = 1; distance <= kRingSlots / 2 && sequence != 1; ++distance) {
      Record record;
      const bool is_read = writer->read_record(state.ring_position - distance, record);
      if (record.update.kind != kHeartbeatRecord) --sequence;
      const bool is_expected = record.update.kind == kHeartbeatRecord || sequence < kFirstRacedSequence ||
                               is_identical(record.update, make_update(sequence));
      wrong_slot_count_ += is_read && record.sequence == sequence && is_expected ? 0 : 1;
    }
  }

  std::atomic<std::uint64_t> next_sequence_ = kFirstRacedSequence;
  std::atomic<int> paused_racer_ = -1;
  std::atomic<bool> is_paused_ = false;
  std::uint64_t wrong_slot_count_ = 0;
};

TEST_F(RacingThreads, OwnerPausedForASecondStopsTheHelperOnlyAtItsLeadAndUntilItResumes) {
  wait_for_laps(4);
  const std::uint64_t count = pause_inside_claim(Racer::kOwner);
  EXPECT_LT(count, kRingSlots / 4);
  wait_for_laps(4);
  stop_and_check();
}

TEST_F(RacingThreads, HelperPausedForASecondIsNeverLapped) {
  wait_for_laps(4);
  const std::uint64_t count = pause_inside_claim(Racer::kHelper);
  EXPECT_LT(count, kRingSlots);
  wait_for_laps(4);
  stop_and_check();
}

TEST_F(RacingThreads, PausesAtAnyInstructionCorruptNoSlot) {
  const auto previous_handler = std::signal(SIGUSR1, [](int) {
    const timespec duration{0, 2 * kMillisecondNs};
    nanosleep(&duration, nullptr);
  });
  for (std::size_t index = 0; index < 200; ++index) {
    pthread_kill(threads_[index % 2].native_handle(), SIGUSR1);
    wait_for_laps(2);
  }
  stop_and_check();
  static_cast<void>(std::signal(SIGUSR1, previous_handler));
}

}  // namespace
}  // namespace furlong
