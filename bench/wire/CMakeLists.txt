add_executable(codec_bench codec_bench.cpp)
target_link_libraries(codec_bench PRIVATE furlong::feed)

find_package(benchmark REQUIRED)
add_executable(envelope_bench envelope_bench.cpp)
target_link_libraries(envelope_bench PRIVATE furlong::wire benchmark::benchmark_main)
