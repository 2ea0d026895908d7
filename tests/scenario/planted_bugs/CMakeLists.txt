# furlong_scenario_planted_reader is the scenario reader on a patched copy of the client library.
find_package(CLI11 REQUIRED)
find_package(Python3 REQUIRED COMPONENTS Interpreter)

file(GLOB_RECURSE product_paths CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR} ${PROJECT_SOURCE_DIR}/include/*.hpp
     ${PROJECT_SOURCE_DIR}/src/client/*pp ${PROJECT_SOURCE_DIR}/src/segment/*pp)
list(TRANSFORM product_paths PREPEND ${PROJECT_SOURCE_DIR}/ OUTPUT_VARIABLE original_files)
list(TRANSFORM product_paths PREPEND ${CMAKE_CURRENT_BINARY_DIR}/ OUTPUT_VARIABLE patched_files)
add_custom_command(
  OUTPUT ${patched_files}
  COMMAND Python3::Interpreter ${CMAKE_CURRENT_SOURCE_DIR}/plant_bugs.py ${PROJECT_SOURCE_DIR}
          ${CMAKE_CURRENT_BINARY_DIR} ${product_paths}
  DEPENDS plant_bugs.py ${original_files}
  COMMENT "Planting bugs in a copy of the client library")

file(GLOB reader_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/tools/scenario/reader/*.cpp)
add_executable(furlong_scenario_planted_reader ${reader_sources} ${patched_files})
target_include_directories(furlong_scenario_planted_reader BEFORE PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/include
                                                                          ${CMAKE_CURRENT_BINARY_DIR}/src)
target_compile_options(furlong_scenario_planted_reader PRIVATE -O1 -Wno-misleading-indentation
                       -include ${CMAKE_CURRENT_SOURCE_DIR}/planted_bug.hpp)
target_link_libraries(furlong_scenario_planted_reader PRIVATE furlong_scenario_records_library furlong::metrics
                                                              CLI11::CLI11)
# The linter reads the original files.
set_target_properties(furlong_scenario_planted_reader PROPERTIES EXPORT_COMPILE_COMMANDS OFF)
