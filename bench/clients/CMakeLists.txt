find_package(fmt REQUIRED)

add_executable(clients_writer writer.cpp)
target_link_libraries(clients_writer PRIVATE furlong::publisher)

add_executable(clients_cpp_reader reader.cpp)
target_link_libraries(clients_cpp_reader PRIVATE furlong::client)

add_executable(clients_c_reader reader.c)
target_link_libraries(clients_c_reader PRIVATE furlong::c)

add_executable(clients_publish_bench publish_bench.cpp)
target_link_libraries(clients_publish_bench PRIVATE furlong::publisher furlong::client furlong::c)

if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")  # As furlong_bench_common.
  add_executable(clients_prefix_cost prefix_cost.cpp)
  target_link_libraries(clients_prefix_cost PRIVATE furlong_bench_common furlong::client fmt::fmt)
  add_executable(clients_drain_cost drain_cost.cpp)
  target_link_libraries(clients_drain_cost PRIVATE furlong_bench_common furlong::client furlong::c fmt::fmt)
endif()
