add_library(itch STATIC feed_receiver.cpp normalizer.cpp options.cpp request_window.cpp sequencer.cpp
                        session.cpp session_discovery.cpp snapshot_client.cpp socket.cpp)
target_include_directories(itch PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(itch PUBLIC furlong::publisher)

add_executable(itch_handler main.cpp)
target_link_libraries(itch_handler PRIVATE itch)
