find_package(fmt REQUIRED)
find_package(spdlog REQUIRED)
furlong_add_component(net furlong::segment fmt::fmt spdlog::spdlog)
