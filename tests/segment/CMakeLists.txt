furlong_add_test(segment furlong::client)
if(FURLONG_BUILD_TESTS)
  target_link_options(segment_test PRIVATE LINKER:--wrap=posix_fallocate)
endif()
