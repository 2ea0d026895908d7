find_package(benchmark REQUIRED)

add_executable(key_filter_bench key_filter_bench.cpp)
target_link_libraries(key_filter_bench PRIVATE furlong::client benchmark::benchmark_main)
