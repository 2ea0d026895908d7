find_package(CLI11 REQUIRED)
find_package(fmt REQUIRED)
find_package(Threads REQUIRED)

add_executable(raw_socket_bench raw_socket_bench.cpp)
target_include_directories(raw_socket_bench PRIVATE ${PROJECT_SOURCE_DIR}/bench)
target_link_libraries(raw_socket_bench PRIVATE furlong::transport furlong_scenario_records_library CLI11::CLI11
                                               Threads::Threads)

add_executable(stage_bench stage_bench.cpp)
target_link_libraries(stage_bench PRIVATE furlong::feed furlong::protocol CLI11::CLI11)

add_executable(rotation_bench rotation_bench.cpp)
target_link_libraries(rotation_bench PRIVATE furlong::protocol fmt::fmt CLI11::CLI11)
