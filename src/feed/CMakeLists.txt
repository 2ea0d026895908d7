find_package(fmt REQUIRED)

add_subdirectory(files)
furlong_add_component(feed furlong::files furlong::transport furlong::protocol fmt::fmt)
get_target_property(sources furlong_feed SOURCES)
get_target_property(file_sources furlong_files SOURCES)
list(REMOVE_ITEM sources ${file_sources})
set_target_properties(furlong_feed PROPERTIES SOURCES "${sources}")
