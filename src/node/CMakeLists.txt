find_package(prometheus-cpp REQUIRED)
find_package(Threads REQUIRED)

furlong_add_component(node furlong::config Threads::Threads)
target_link_libraries(furlong_node PRIVATE prometheus-cpp::pull)
