furlong_add_test(client furlong::client DETERMINISTIC_TESTS *Property.*)
if(FURLONG_SANITIZERS STREQUAL thread)  # Its runtime defines operator new too.
  set_source_files_properties(allocation_test.cpp PROPERTIES HEADER_FILE_ONLY ON)
endif()
add_subdirectory(clock)
