furlong_add_test(node furlong::node)
target_compile_definitions(node_test PRIVATE FURLONG_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}")
