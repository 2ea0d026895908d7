add_executable(feed_bench feed_bench.cpp)
target_link_libraries(feed_bench PRIVATE furlong_feed)
