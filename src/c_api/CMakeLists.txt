# Declares the shared library furlong_<name> (alias furlong::<name>) from the given sources. Shared libraries spare a C
# program the C++ runtime's link flags, and a feed handler the third-party libraries' development packages.
function(furlong_add_shared_library name)
  add_library(furlong_${name} SHARED ${ARGN})
  add_library(furlong::${name} ALIAS furlong_${name})
  set(export_map ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
  set_target_properties(furlong_${name} PROPERTIES EXPORT_NAME ${name} LINK_DEPENDS ${export_map}
                        VERSION ${PROJECT_VERSION} SOVERSION ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR})
  target_include_directories(furlong_${name} PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
  # The C structs are accessed as the C++ structs of the same layout.
  target_compile_options(furlong_${name} PRIVATE -fno-strict-aliasing)
  target_link_options(furlong_${name} PRIVATE LINKER:--version-script=${export_map} LINKER:--no-undefined
                                              LINKER:--undefined=furlong_get_version)
endfunction()

furlong_add_shared_library(c subscriber.cpp layout.cpp)
target_link_libraries(furlong_c PRIVATE furlong::client)

if(FURLONG_BUILD_NODE)
  # The publishing library, for both C and C++.
  furlong_add_shared_library(publisher publisher.cpp feed_sender.cpp)
  target_link_libraries(furlong_publisher PUBLIC furlong::core PRIVATE furlong::node)
  # It keeps the codecs of recordings out of furlong_c.
  furlong_add_shared_library(recording recording.cpp)
  target_link_libraries(furlong_recording PRIVATE furlong::files)
endif()
