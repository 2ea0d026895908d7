add_executable(accelerator_test accelerator_test.cpp)
target_link_libraries(accelerator_test PRIVATE furlong::transport GTest::gtest_main)

foreach(accelerator onload vma)
  add_library(${accelerator}_mock MODULE ${accelerator}_mock.cpp)
  target_link_libraries(${accelerator}_mock PRIVATE ${CMAKE_DL_LIBS})
  set_target_properties(${accelerator}_mock PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/mocks)
  # A preloaded library precedes a sanitizer's runtime, so it must not need one.
  target_compile_options(${accelerator}_mock PRIVATE -fno-sanitize=all)
  target_link_options(${accelerator}_mock PRIVATE -fno-sanitize=all)
  set(environment "LD_PRELOAD=$<TARGET_FILE:${accelerator}_mock>;ASAN_OPTIONS=verify_asan_link_order=0")
  add_test(NAME ${accelerator}_mock.accelerator COMMAND accelerator_test)
  set_tests_properties(${accelerator}_mock.accelerator PROPERTIES PROCESSORS 4 ENVIRONMENT "${environment}")
  foreach(shard_index RANGE 3)
    add_test(NAME ${accelerator}_mock.node/${shard_index} COMMAND node_test)
    set_tests_properties(${accelerator}_mock.node/${shard_index} PROPERTIES PROCESSORS 4 COST 10 ENVIRONMENT
                         "${environment};GTEST_TOTAL_SHARDS=4;GTEST_SHARD_INDEX=${shard_index}")
  endforeach()
endforeach()
