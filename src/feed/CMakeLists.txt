find_package(fmt REQUIRED)
find_library(FURLONG_CSV_LIBRARY csv REQUIRED)
find_library(FURLONG_ZSTD_LIBRARY zstd REQUIRED)

furlong_add_component(feed furlong::client furlong::transport furlong::protocol fmt::fmt)
target_link_libraries(furlong_feed PRIVATE ${FURLONG_CSV_LIBRARY} ${FURLONG_ZSTD_LIBRARY})
