# A library of its own, because backtests read files and need no sockets. Its dependencies are named without paths, so
# that the installed package is relocatable.
furlong_add_component(files furlong::client)
target_sources(furlong_files PRIVATE ${PROJECT_SOURCE_DIR}/src/feed/trace.cpp)
target_link_libraries(furlong_files PRIVATE csv fmt pthread z zstd)
