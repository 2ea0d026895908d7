furlong_add_test(config furlong::config DETERMINISTIC)

# CXX=clang++ cmake -B build/fuzz -G Ninja -DFURLONG_SANITIZERS=fuzzer-no-link,address,undefined
# ninja -C build/fuzz config_fuzzer && mkdir -p build/fuzz/corpus && cp examples/*.toml build/fuzz/corpus
# build/fuzz/bin/config_fuzzer -max_total_time=60 build/fuzz/corpus
if(FURLONG_SANITIZERS MATCHES fuzzer)
  add_executable(config_fuzzer config_fuzzer.cpp)
  target_include_directories(config_fuzzer PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(config_fuzzer PRIVATE furlong::config)
  target_link_options(config_fuzzer PRIVATE -fsanitize=fuzzer)
endif()
