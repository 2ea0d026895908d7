find_package(fmt REQUIRED)
find_package(spdlog REQUIRED)
furlong_add_component(net furlong::core fmt::fmt spdlog::spdlog)
