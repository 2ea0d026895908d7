furlong_add_test(net furlong::node)
target_link_options(net_test PRIVATE LINKER:--wrap=sendmsg)
target_include_directories(net_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
