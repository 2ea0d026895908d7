# The workload, pacing, checking and histogram code of the fan-out benchmarks. It reads the x86 time-stamp counter.
if(NOT CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  message(STATUS "Skipping bench/aeron, bench/local and bench/ring_variants: they need x86-64")
  return()
endif()
find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(Threads REQUIRED)
add_library(furlong_bench_common INTERFACE)
target_include_directories(furlong_bench_common INTERFACE ${PROJECT_SOURCE_DIR}/bench)
target_link_libraries(furlong_bench_common INTERFACE furlong::core furlong_scenario_records_library CLI11::CLI11
                                                     nlohmann_json::nlohmann_json Threads::Threads)
