furlong_add_test(itch itch)

# A handler that states its own start and clock instead of the exchange's, which the checker must detect.
set(example_directory ${PROJECT_SOURCE_DIR}/examples/itch)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${example_directory}/session.cpp)
file(READ ${example_directory}/session.cpp source)
set(wall_time "std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count()")
string(REPLACE "times_.start_ns" "process_start_ns" source "${source}")
string(REPLACE ".feed_time_ns = feed_time_ns_" ".feed_time_ns = ${wall_time}" source "${source}")
string(REPLACE ".arrival_time_ns = arrival_time_ns" ".arrival_time_ns = furlong::get_time_ns()" source "${source}")
string(REPLACE "std::int64_t arrival_time_ns)" "[[maybe_unused]] std::int64_t arrival_time_ns)" source "${source}")
file(CONFIGURE OUTPUT session.cpp @ONLY
     CONTENT "#include <chrono>\nconst std::int64_t process_start_ns = @wall_time@;\n@source@")
add_executable(itch_handler_with_planted_bug ${example_directory}/main.cpp ${CMAKE_CURRENT_BINARY_DIR}/session.cpp)
target_link_libraries(itch_handler_with_planted_bug PRIVATE itch)
set_target_properties(itch_handler_with_planted_bug PROPERTIES EXPORT_COMPILE_COMMANDS OFF)
