#include "cli/feed_options.hpp"

#include <fmt/format.h>

#include "node/config_values.hpp"

namespace furlong {

CLI::Option* add_duration_option(CLI::App& command, const std::string& name,
                                 const std::function<void(std::int64_t)>& set_ns, const std::string& help) {
  const auto parse = [name, set_ns](const std::string& text) {
    const auto duration_ns = parse_duration_ns(text);
    if (!duration_ns)
      throw CLI::ValidationError(name,
                                 fmt::format("{:?} is not a duration such as 250ms (units: ns, us, ms, s)", text));
    set_ns(*duration_ns);
  };
  return command.add_option_function<std::string>(name, parse, help)->type_name("DURATION");
}

void add_generator_options(CLI::App& command, GeneratorConfig& config) {
  const auto add_number = [&](const std::string& name, auto& value, const std::string& help) {
    command.add_option(name, value, help)
        ->default_str(fmt::to_string(value))
        ->check(CLI::NonNegativeNumber.description(""));
  };
  const auto add_duration = [&](const std::string& name, std::int64_t& value_ns, const std::string& help) {
    add_duration_option(
        command, name, [&value_ns](std::int64_t parsed_ns) { value_ns = parsed_ns; }, help)
        ->default_str(format_duration(value_ns));
  };
  add_number("--seed", config.seed, "The same seed and options give the same feed");
  add_number("--instrument-count", config.instrument_count, "Instruments defined at the opening");
  add_duration("--duration", config.duration_ns, "Length of the feed; 0: no limit");
  add_number("--update-count", config.update_count, "Updates before any refresh is added; 0: no limit");
  add_number("--rate", config.rate, "Updates per second outside the burst intervals");
  add_number("--burst-rate", config.burst_rate, "Updates per second inside them; 0: no burst intervals");
  add_duration("--burst-period", config.burst_period_ns, "Time from one burst interval to the next");
  add_duration("--burst-duration", config.burst_duration_ns, "The last part of each period is the burst interval");
  add_number("--burstiness", config.burstiness, "Random variation of the spacing, 0 to 0.9");
  add_number("--updates-per-instant", config.updates_per_instant, "Consecutive updates with one scheduled time");
  add_number("--zipf-exponent", config.zipf_exponent, "Skew of instrument popularity; 0: uniform");
  add_duration("--hot-set-period", config.hot_set_period_ns, "How often popularity moves; 0: never");
  add_number("--dormant-fraction", config.dormant_fraction, "Instruments with only an opening quote");
  add_number("--trade-fraction", config.trade_fraction, "Events that are a trade and a quote");
  add_number("--halts-per-second", config.halts_per_second, "Trading halts");
  add_duration("--halt-duration", config.halt_duration_ns, "Length of each halt");
  add_number("--listings-per-second", config.listings_per_second, "Mid-day definitions");
  add_number("--max-listing-count", config.max_listing_count, "Limit of mid-day definitions");
}

}  // namespace furlong
