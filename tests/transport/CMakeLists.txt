furlong_add_test(transport furlong::node)
target_link_options(transport_test PRIVATE LINKER:--wrap=sendmsg)
add_subdirectory(accelerators)
