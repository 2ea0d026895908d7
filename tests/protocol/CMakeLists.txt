furlong_add_test(protocol furlong::protocol)
target_include_directories(protocol_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
