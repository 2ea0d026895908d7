find_package(fmt REQUIRED)
find_package(spdlog REQUIRED)
furlong_add_component(transport furlong::metrics fmt::fmt spdlog::spdlog)
