find_package(fmt REQUIRED)

furlong_add_component(feed furlong_core fmt::fmt)
