furlong_add_test(client furlong::client DETERMINISTIC_TESTS *Property.*)
if(FURLONG_SANITIZERS STREQUAL thread)  # Its runtime defines operator new too.
  set_source_files_properties(allocation_test.cpp PROPERTIES HEADER_FILE_ONLY ON)
endif()

# delivery_forms_property_test.cpp runs the first code block of these sections.
set(api_document ${PROJECT_SOURCE_DIR}/docs/client-api.md)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${api_document})
file(READ ${api_document} api_text)
foreach(heading "Feed events" "Spans")
  string(REGEX MATCH "### ${heading}\n([^`]|`[^`])*```cpp\n([^`]*)```" section "${api_text}")
  set(code "${CMAKE_MATCH_2}")
  string(MAKE_C_IDENTIFIER "documented ${heading}" file_name)
  string(TOLOWER ${file_name} file_name)
  file(CONFIGURE OUTPUT ${file_name}.inc CONTENT "@code@" @ONLY)
endforeach()
target_include_directories(client_test PRIVATE ${CMAKE_CURRENT_BINARY_DIR})

add_subdirectory(clock)
