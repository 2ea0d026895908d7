if(NOT FURLONG_BUILD_TESTS)
  return()
endif()
furlong_add_test(feed furlong::feed furlong_scenario_reader_library
                 DETERMINISTIC_TESTS */ClockProperty.* */CutAndJoin.* */Parser.* */RandomFeed.* */RecordingReplayTest.*
                                     BinaryFile.* Csv.* LongRecording.* Recording.* RecordingRestart.*)
target_link_options(feed_test PRIVATE LINKER:--wrap=fsync)
target_compile_definitions(feed_test PRIVATE XXH_INLINE_ALL FURLONG_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}")

# FURLONG_CORPUS_DIRECTORY=build/fuzz/corpus build/release/bin/feed_test --gtest_filter='*Parser*'
# CXX=clang++ cmake -B build/fuzz -G Ninja -DFURLONG_SANITIZERS=fuzzer-no-link,address,undefined
# ninja -C build/fuzz feed_csv_fuzzer && build/fuzz/bin/feed_csv_fuzzer -max_total_time=60 build/fuzz/corpus/csv
if(FURLONG_SANITIZERS MATCHES fuzzer)
  foreach(format csv binary dbn recording datagram repair)
    add_executable(feed_${format}_fuzzer parser_fuzzer.cpp)
    target_compile_definitions(feed_${format}_fuzzer PRIVATE XXH_INLINE_ALL FURLONG_FUZZED_FORMAT="${format}")
    target_include_directories(feed_${format}_fuzzer PRIVATE ${PROJECT_SOURCE_DIR}/tests)
    target_link_libraries(feed_${format}_fuzzer PRIVATE furlong::feed)
    target_link_options(feed_${format}_fuzzer PRIVATE -fsanitize=fuzzer)
  endforeach()
endif()
