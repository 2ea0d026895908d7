# Builds inside Furlong's tree, or by itself against an installed Furlong.
cmake_minimum_required(VERSION 3.22)
project(furlong_examples LANGUAGES C CXX)

if(NOT TARGET furlong::client)
  find_package(furlong 0.5 REQUIRED COMPONENTS client c OPTIONAL_COMPONENTS publisher)
endif()

add_executable(strategy strategy.cpp)
target_link_libraries(strategy PRIVATE furlong::client)

add_executable(event_loop event_loop.cpp)
target_link_libraries(event_loop PRIVATE furlong::client)

add_executable(best_price best_price.cpp)
target_link_libraries(best_price PRIVATE furlong::client)

add_executable(reader reader.c)
target_link_libraries(reader PRIVATE furlong::c)

if(TARGET furlong::publisher)
  add_executable(feed_sender feed_sender.c)
  target_link_libraries(feed_sender PRIVATE furlong::publisher furlong::c)
  add_executable(feed_handler feed_handler.cpp)
  target_link_libraries(feed_handler PRIVATE furlong::publisher)
  add_subdirectory(itch)
endif()

if(TARGET furlong::recording)
  add_executable(vwap vwap.c)
  target_link_libraries(vwap PRIVATE furlong::recording furlong::c)
endif()

if(TARGET furlong::backtest)
  add_executable(backtest backtest.cpp)
  target_link_libraries(backtest PRIVATE furlong::backtest)
endif()
