add_executable(handover_benchmark main.cpp)
target_link_libraries(handover_benchmark PRIVATE furlong::node)
