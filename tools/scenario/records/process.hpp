#pragma once

#include <netinet/in.h>

#include <atomic>
#include <cstdint>
#include <string>

namespace furlong::scenario {

// The returned flag is set by SIGTERM and SIGINT.
[[nodiscard]] const std::atomic<bool>& install_stop_flag();

// Restricts the calling thread to `cpu`. A negative value does nothing. Throws std::system_error.
void pin_to_cpu(int cpu);

// CLOCK_REALTIME minus get_time_ns().
[[nodiscard]] std::int64_t measure_wall_clock_offset_ns();

// Throws std::runtime_error unless `text` is ADDRESS:PORT.
[[nodiscard]] sockaddr_in parse_endpoint(const std::string& text);

// Returns the result of `run`, or prints its exception and returns 2.
int run_program(int (*run)(int, char**), int argument_count, char** arguments) noexcept;

}  // namespace furlong::scenario
