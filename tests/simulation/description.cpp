#include "simulation/description.hpp"

#include <fmt/format.h>

#include "simulation/world.hpp"

namespace furlong::simulation {

std::string describe_epoch(const Epoch& epoch) {
  if (epoch == Epoch{}) return "none";
  const auto wall_ms = static_cast<std::int64_t>(epoch.counter);
  return fmt::format("{}", wall_ms - kWallOriginNs / kMillisecondNs);
}

std::string describe_position(const FeedPosition& position) {
  const auto start_ns = static_cast<double>(static_cast<std::int64_t>(position.session_id - kWallOriginNs));
  const std::string session = position.session_id == 0 || is_private_session(position.session_id)
                                  ? fmt::format("{:x}", position.session_id)
                                  : fmt::format("{:.2f}ms", start_ns / 1e6);
  return fmt::format("session={} feed_sequence={}+{}", session, position.next_sequence, position.partial_update_count);
}

std::string describe_table(const StreamPosition& position) {
  return fmt::format("generation={} coverage={}:{}", describe_epoch({position.feed_generation, 0}),
                     position.coverage.lacks_snapshot, position.coverage.complete_from);
}

std::string World::describe_readers() const {
  std::string text;
  for (std::size_t index = 0; index < readers.size(); index += kReadersPerHost) {
    readers[index]->step(now_ns);
    const StreamPosition& position = hosts[index / kReadersPerHost]->get_position();
    text += fmt::format("\n  host={} epoch={} {} {} reader_epoch={} {}", index / kReadersPerHost,
                        describe_epoch(position.epoch), describe_table(position),
                        describe_position(position.get_feed_position()), describe_epoch(readers[index]->get_epoch()),
                        readers[index]->describe_staleness());
  }
  for (std::size_t index = 0; index < feed_lines.size(); ++index) {
    PublisherCore* const publisher = hosts[index]->get_publisher();
    if (publisher == nullptr) continue;
    text += fmt::format("\n  publisher={} is_active={} readiness={} excess_delay_ns={} has_conflict={} {}", index,
                        publisher->is_active(), get_name(publisher->get_readiness()),
                        publisher->get_admission().get_excess_delay_ns(), publisher->get_admission().has_conflict(),
                        describe_position(publisher->get_admission().get_position()));
  }
  const FeedRun& run = feed.get_run();
  return text + "\n  feed " +
         describe_position({static_cast<std::uint64_t>(run.get_session_start_ns()), run.get_next_sequence()});
}

// Sequences and delays change in every step, so they are logged only with another change.
void World::trace_hosts() {
  traces_.resize(hosts.size());
  for (std::size_t index = 0; index < hosts.size(); ++index) {
    const Host& host = *hosts[index];
    const StreamPosition& position = host.get_position();
    std::string text = fmt::format("epoch={} {} is_live={}", describe_epoch(position.epoch), describe_table(position),
                                   readers[index * kReadersPerHost]->is_live());
    std::string details = describe_position(position.get_feed_position());
    std::uint64_t session_id = 0;
    if (PublisherCore* const publisher = host.get_publisher()) {
      const FeedAdmission& admission = publisher->get_admission();
      session_id = admission.get_position().session_id;
      text += fmt::format(" is_active={} {} reset_count={} has_conflict={} is_late={}", publisher->is_active(),
                          get_name(publisher->get_readiness()), admission.get_reset_count(), admission.has_conflict(),
                          admission.get_excess_delay_ns() > config.max_age_ns / 2);
      details += fmt::format(" feed: {} generation={} excess_delay_ns={}", describe_position(admission.get_position()),
                             describe_epoch({admission.get_version().generation, 0}), admission.get_excess_delay_ns());
    }
    const std::string key = text + std::to_string(session_id);
    if (std::exchange(traces_[index], key) != key) write_log(fmt::format("  host={} {} {}", index, text, details));
  }
}

}  // namespace furlong::simulation
