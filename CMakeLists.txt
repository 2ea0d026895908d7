cmake_minimum_required(VERSION 3.22)
project(furlong VERSION 0.1.0 DESCRIPTION "Market data fan-out" LANGUAGES C CXX)

include(CMakeDependentOption)
option(FURLONG_BUILD_NODE "Build the daemons and the publishing library (needs third-party libraries)"
       ${PROJECT_IS_TOP_LEVEL})
cmake_dependent_option(FURLONG_BUILD_TESTS "Build the tests, the examples and the Python module"
                       ${PROJECT_IS_TOP_LEVEL} FURLONG_BUILD_NODE OFF)
cmake_dependent_option(FURLONG_BUILD_BENCHMARKS "Build the benchmarks" ${PROJECT_IS_TOP_LEVEL} FURLONG_BUILD_NODE OFF)
cmake_dependent_option(FURLONG_BUILD_SCENARIO_TOOLS "Build the programs that scripts/run-scenario starts"
                       ${PROJECT_IS_TOP_LEVEL} FURLONG_BUILD_NODE OFF)
option(FURLONG_INSTALL "Generate the install and package targets" ${PROJECT_IS_TOP_LEVEL})
set(FURLONG_SANITIZERS "" CACHE STRING "Value for -fsanitize=, such as address,undefined")

include(cmake/component.cmake)

set(furlong_directories src/core src/segment src/client)
if(FURLONG_BUILD_NODE)
  list(APPEND furlong_directories src/protocol src/net src/feed src/node src/cli)
endif()
list(APPEND furlong_directories src/c_api)
if(FURLONG_BUILD_TESTS)
  enable_testing()
  list(APPEND furlong_directories python examples tests)
elseif(FURLONG_BUILD_SCENARIO_TOOLS)
  list(APPEND furlong_directories tests/scenario tests/impairment)
endif()
if(FURLONG_BUILD_BENCHMARKS)
  list(APPEND furlong_directories bench)
endif()
foreach(directory IN LISTS furlong_directories)
  if(EXISTS ${PROJECT_SOURCE_DIR}/${directory}/CMakeLists.txt)
    add_subdirectory(${directory})
  endif()
endforeach()

if(FURLONG_INSTALL)
  include(cmake/install.cmake)
endif()
