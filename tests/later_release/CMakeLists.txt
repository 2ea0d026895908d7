# furlong_later: the daemons of a possible later release, which has one more field in each message and in each struct of
# the segment. The scenario `rolling-upgrade` runs them beside this build's.
#
# Only the sources that include a changed header are compiled again, with a precompiled header and little optimization.
# The others come from this build's libraries.
if(FURLONG_SANITIZERS OR CMAKE_CROSSCOMPILING OR NOT CMAKE_CXX_COMPILER_ID STREQUAL GNU)
  return()
endif()

set(source_directory ${PROJECT_SOURCE_DIR}/src)
set(scripts ${CMAKE_CURRENT_SOURCE_DIR}/wire.sed ${PROJECT_SOURCE_DIR}/tests/segment/later_release/common.sed)
list(TRANSFORM scripts PREPEND --file= OUTPUT_VARIABLE script_options)
set(changed_headers wire/wire.hpp protocol/relay/fragment.hpp protocol/membership/membership.hpp
                    segment/layout.hpp
                    segment/stream_state.hpp segment/state/table_rows.hpp)
add_executable(furlong_later main.cpp)
foreach(path IN LISTS changed_headers)
  set(copy ${CMAKE_CURRENT_BINARY_DIR}/headers/${path})
  get_filename_component(copy_directory ${copy} DIRECTORY)
  file(MAKE_DIRECTORY ${copy_directory})
  add_custom_command(OUTPUT ${copy} COMMAND sed ${script_options} ${source_directory}/${path} > ${copy}
                     DEPENDS ${source_directory}/${path} ${scripts} COMMENT "")
  target_sources(furlong_later PRIVATE ${copy})
endforeach()

# The closure of the files that include a changed header. It leaves out what main.cpp does not use.
file(GLOB_RECURSE paths CONFIGURE_DEPENDS RELATIVE ${source_directory} ${source_directory}/*pp)
list(FILTER paths INCLUDE REGEX "^(segment|wire|protocol|feed|node)/")
list(FILTER paths EXCLUDE REGEX "^(feed/files/.*|feed/live/.*line_sender|node/(metrics|stream_pool|publisher|feed_sender))\\.cpp$")
set(dependents ${changed_headers})
set(new_paths ${changed_headers})
while(new_paths)
  list(JOIN new_paths "|" pattern)
  list(REMOVE_ITEM paths ${new_paths})
  set(new_paths)
  foreach(path IN LISTS paths)
    file(STRINGS ${source_directory}/${path} lines REGEX "^#include \"(${pattern})\"" LIMIT_COUNT 1)
    if(lines)
      list(APPEND new_paths ${path})
    endif()
  endforeach()
  list(APPEND dependents ${new_paths})
endwhile()
list(FILTER dependents INCLUDE REGEX "cpp$")
list(TRANSFORM dependents PREPEND ${source_directory}/)
target_sources(furlong_later PRIVATE ${dependents})

target_include_directories(furlong_later BEFORE PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/headers)
target_compile_options(furlong_later PRIVATE -Og -ffunction-sections)
target_link_options(furlong_later PRIVATE -Wl,--gc-sections)
target_precompile_headers(furlong_later PRIVATE <protocol/message_decoder.hpp> <protocol/host_context.hpp>
                          <segment/segment_writer.hpp> <os/logger.hpp> <filesystem> <thread>)
target_link_libraries(furlong_later PRIVATE furlong::node)
# The linter reads the original files.
set_target_properties(furlong_later PROPERTIES EXPORT_COMPILE_COMMANDS OFF)
