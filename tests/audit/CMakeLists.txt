# The audit uses only the public headers and the documented formats.
find_package(CLI11 REQUIRED)
find_package(OpenSSL REQUIRED COMPONENTS Crypto)
add_executable(furlong_audit main.cpp checker.cpp feed_handler.cpp feed_model.cpp feeder.cpp
               partition_record.cpp reader.cpp resuming_reader.cpp)
set_target_properties(furlong_audit PROPERTIES OUTPUT_NAME furlong-audit)
target_link_libraries(furlong_audit PRIVATE furlong::backtest furlong::client furlong::publisher CLI11::CLI11
                                            OpenSSL::Crypto)

add_library(clock_drift MODULE clock_drift.cpp)
target_link_libraries(clock_drift PRIVATE ${CMAKE_DL_LIBS})
set_target_properties(clock_drift PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/mocks)
add_dependencies(furlong_audit clock_drift furlong_c furlong_impairment onload_mock vma_mock)
