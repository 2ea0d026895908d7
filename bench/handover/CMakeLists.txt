add_executable(handover_benchmark main.cpp ${PROJECT_SOURCE_DIR}/src/cli/handover_pipe.cpp)
target_link_libraries(handover_benchmark PRIVATE furlong::node)
