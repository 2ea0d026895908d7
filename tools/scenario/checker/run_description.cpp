#include "scenario/checker/run_description.hpp"

#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>

#include "scenario/records/mapped_file.hpp"

namespace furlong::scenario {
namespace {

using nlohmann::json;

template <typename Value>
std::optional<Value> find_value(const json& object, const char* key) {
  const auto iterator = object.find(key);
  if (iterator == object.end() || iterator->is_null()) return std::nullopt;
  return iterator->get<Value>();
}

std::vector<json> get_list(const json& object, const char* key) {
  return find_value<std::vector<json>>(object, key).value_or(std::vector<json>{});
}

Fault parse_fault(const json& object) {
  const std::string failover = find_value<std::string>(object, "failover").value_or("");
  if (!failover.empty() && failover != "required" && failover != "possible") {
    throw std::runtime_error("failover must be required or possible: failover=" + failover);
  }
  Fault fault{.name = object.value("name", ""),
              .start_ns = object.at("start_ns"),
              .end_ns = find_value<std::int64_t>(object, "end_ns").value_or(kNoEndNs),
              .readers = {find_value<std::set<std::string>>(object, "readers")},
              .failover_readers = {find_value<std::set<std::string>>(object, "failover_readers")},
              .failed_host = object.value("failed_host", ""),
              .paused_readers = object.value("paused_readers", std::set<std::string>{})};
  if (failover == "required") fault.failover = FailoverExpectation::kRequired;
  if (failover == "possible") fault.failover = FailoverExpectation::kPossible;
  return fault;
}

PublisherInterval parse_publisher_interval(const json& object) {
  const std::string label = object.at("label");
  if (label != "baseline" && label != "faulted") {
    throw std::runtime_error("label must be baseline or faulted: label=" + label);
  }
  return {label == "faulted", object.at("start_ns"), object.at("end_ns")};
}

RunDescription parse_run(const json& object, const std::filesystem::path& directory) {
  const auto resolve_path = [&](const json& path) { return (directory / path.get<std::string>()).string(); };
  RunDescription run{.feed_path = resolve_path(object.at("feed")),
                     .max_age_ns = object.at("max_age_ns"),
                     .clock_error_ns = find_value<std::int64_t>(object, "clock_error_ns").value_or(0),
                     .feed_delay_ns = find_value<std::int64_t>(object, "feed_delay_ns").value_or(0),
                     .allows_feed_gaps = find_value<bool>(object, "allows_feed_gaps"),
                     .max_epoch_count = find_value<std::size_t>(object, "max_epoch_count"),
                     .checks_epoch_stability = object.value("checks_epoch_stability", true)};
  for (const json& interval : get_list(object, "complete_feed_intervals")) {
    run.complete_feed_intervals.push_back({interval.at("start_ns"), interval.value("end_ns", kNoEndNs)});
  }
  for (const json& path : object.at("feeders")) run.feeder_record_paths.push_back(resolve_path(path));
  for (const json& path : get_list(object, "taps")) run.tap_record_paths.push_back(resolve_path(path));
  for (const json& reader : object.at("readers")) {
    run.readers.push_back({reader.at("name"), reader.value("host", ""), resolve_path(reader.at("record")),
                           reader.value("is_targeted", false), reader.value("is_killed", false)});
    if (reader.contains("start_ns")) run.readers.back().start_ns = reader.at("start_ns").get<std::int64_t>();
    run.readers.back().max_age_ns = find_value<std::int64_t>(reader, "max_age_ns");
    run.readers.back().is_at_remote_site = reader.value("is_at_remote_site", false);
  }
  for (const json& fault : get_list(object, "faults")) run.faults.push_back(parse_fault(fault));
  for (const json& interval : get_list(object, "publisher_intervals")) {
    run.publisher_intervals.push_back(parse_publisher_interval(interval));
  }
  if (run.feeder_record_paths.empty()) throw std::runtime_error("feeders must not be empty");
  return run;
}

}  // namespace

RunDescription load_run_description(const std::string& path) {
  std::ifstream file(path);
  if (!file) throw_file_error("open", path);
  try {
    return parse_run(json::parse(file), std::filesystem::path(path).parent_path());
  } catch (const std::exception& error) {
    throw std::runtime_error(path + ": " + error.what());
  }
}

}  // namespace furlong::scenario
