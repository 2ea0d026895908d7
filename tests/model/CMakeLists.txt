# The real segment, client and server's table, compiled against instrumented/segment/shared_access.hpp.
file(GLOB_RECURSE product_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/segment/*.cpp
     ${PROJECT_SOURCE_DIR}/src/client/*.cpp)
add_library(instrumented_client STATIC ${product_sources} ${PROJECT_SOURCE_DIR}/src/protocol/state_table.cpp)
set_target_properties(instrumented_client PROPERTIES EXPORT_COMPILE_COMMANDS OFF)
target_include_directories(instrumented_client BEFORE PUBLIC instrumented)
target_link_libraries(instrumented_client PUBLIC furlong::metrics)

# Under sanitizers it takes four times as long, and the client and fuzz tests cover the same code there.
# It has the longest tests, so their cost makes them start first.
furlong_add_test(model instrumented_client DETERMINISTIC PROPERTIES LABELS release_only COST 1000)
target_compile_definitions(model_test PRIVATE FURLONG_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}")
