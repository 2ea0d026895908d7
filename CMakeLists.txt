cmake_minimum_required(VERSION 3.22)
project(furlong VERSION 0.1.0 DESCRIPTION "Market data fan-out" LANGUAGES C CXX)

option(FURLONG_BUILD_NODE "Build the daemons and the publishing library (needs third-party libraries)"
       ${PROJECT_IS_TOP_LEVEL})
option(FURLONG_BUILD_TESTS "Build the tests, the scenario tools and the benchmarks" ${PROJECT_IS_TOP_LEVEL})
set(FURLONG_SANITIZERS "" CACHE STRING "Value for -fsanitize=, such as address,undefined")

include(cmake/component.cmake)

set(furlong_directories src/core src/segment src/client)
if(FURLONG_BUILD_NODE)
  list(APPEND furlong_directories src/protocol src/net src/feed src/node src/cli python examples)
endif()
if(FURLONG_BUILD_TESTS)
  enable_testing()
  list(APPEND furlong_directories tests bench)
endif()
foreach(directory IN LISTS furlong_directories)
  if(EXISTS ${PROJECT_SOURCE_DIR}/${directory}/CMakeLists.txt)
    add_subdirectory(${directory})
  endif()
endforeach()
