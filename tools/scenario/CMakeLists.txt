find_package(CLI11 REQUIRED)
find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(Threads REQUIRED)

# Declares the library furlong_scenario_<name>_library from the directory <name> and, if that has a main.cpp, the
# program furlong_scenario_<name>. Further arguments are the library's dependencies.
function(furlong_add_scenario_part name)
  file(GLOB sources CONFIGURE_DEPENDS ${name}/*.cpp)
  list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
  add_library(furlong_scenario_${name}_library STATIC ${sources})
  target_include_directories(furlong_scenario_${name}_library PUBLIC ${PROJECT_SOURCE_DIR}/tools
                                                                     ${PROJECT_SOURCE_DIR}/include)
  target_link_libraries(furlong_scenario_${name}_library PUBLIC ${ARGN})
  if(EXISTS ${CMAKE_CURRENT_SOURCE_DIR}/${name}/main.cpp)
    add_executable(furlong_scenario_${name} ${name}/main.cpp)
    target_link_libraries(furlong_scenario_${name} PRIVATE furlong_scenario_${name}_library CLI11::CLI11)
    add_dependencies(furlong_scenario_tools furlong_scenario_${name})
  endif()
endfunction()

add_custom_target(furlong_scenario_tools)
# The checker links no library of the product.
furlong_add_scenario_part(records)
furlong_add_scenario_part(checker furlong_scenario_records_library fmt::fmt nlohmann_json::nlohmann_json
                          Threads::Threads)
furlong_add_scenario_part(reader furlong_scenario_records_library furlong::client)
furlong_add_scenario_part(feeder furlong_scenario_records_library furlong::node nlohmann_json::nlohmann_json)

add_executable(furlong_scenario_tap tap/main.cpp)
target_link_libraries(furlong_scenario_tap PRIVATE furlong_scenario_records_library furlong::os CLI11::CLI11)
add_dependencies(furlong_scenario_tools furlong_scenario_tap)

add_executable(furlong_impairment impairment/main.cpp)
target_link_libraries(furlong_impairment PRIVATE furlong::core CLI11::CLI11)
