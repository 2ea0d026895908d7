add_library(fuzz_targets STATIC datagram_target.cpp segment_target.cpp snapshot_target.cpp)
target_include_directories(fuzz_targets PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(fuzz_targets PUBLIC furlong::client furlong::protocol)

furlong_add_test(fuzz fuzz_targets DETERMINISTIC)

# CXX=clang++ cmake -B build/fuzz -G Ninja -DFURLONG_SANITIZERS=fuzzer-no-link,address,undefined
# ninja -C build/fuzz datagram_fuzzer && build/fuzz/bin/datagram_fuzzer -max_total_time=60 -len_control=0
if(FURLONG_SANITIZERS MATCHES fuzzer)
  foreach(name IN ITEMS datagram segment snapshot)
    add_executable(${name}_fuzzer fuzzer_main.cpp)
    target_compile_definitions(${name}_fuzzer PRIVATE FURLONG_FUZZ_TARGET=run_${name}_input)
    target_link_libraries(${name}_fuzzer PRIVATE fuzz_targets)
    target_link_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
  endforeach()
endif()
