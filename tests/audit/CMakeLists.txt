# The audit uses only the public headers and the documented formats.
find_package(CLI11 REQUIRED)
add_executable(furlong_audit main.cpp checker.cpp feed_model.cpp feeder.cpp reader.cpp)
set_target_properties(furlong_audit PROPERTIES OUTPUT_NAME furlong-audit)
target_link_libraries(furlong_audit PRIVATE furlong::client CLI11::CLI11)
