find_package(tomlplusplus REQUIRED)

furlong_add_component(config furlong::feed)
target_link_libraries(furlong_config PRIVATE tomlplusplus::tomlplusplus)
