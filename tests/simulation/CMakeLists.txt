if(NOT FURLONG_BUILD_TESTS)
  return()
endif()
add_library(
  furlong_simulation STATIC
  age_checker.cpp clean_failovers.cpp clock_prober.cpp description.cpp faults.cpp feed_faults.cpp feed_handler.cpp
  feed_line.cpp feed_model.cpp feed_operator.cpp feed_run.cpp host.cpp host_views.cpp
  network.cpp reader_checker.cpp
  repair_path.cpp simulation.cpp timed_cluster.cpp world.cpp)
target_include_directories(furlong_simulation PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(furlong_simulation PUBLIC furlong::protocol furlong::client furlong::feed fmt::fmt)
find_package(fmt REQUIRED)
find_package(CLI11 REQUIRED)
add_executable(furlong-simulate main.cpp)
target_link_libraries(furlong-simulate PRIVATE furlong_simulation CLI11::CLI11)
furlong_add_test(simulation furlong_simulation DETERMINISTIC)
