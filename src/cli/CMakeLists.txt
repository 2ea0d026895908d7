find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(furlong_cli ${sources})
set_target_properties(furlong_cli PROPERTIES OUTPUT_NAME furlong)
# As one translation unit, CLI11's templates are compiled once instead of once for each subcommand.
set_target_properties(furlong_cli PROPERTIES UNITY_BUILD ${FURLONG_UNITY_BUILD} UNITY_BUILD_BATCH_SIZE 0)
target_compile_options(furlong_cli PRIVATE $<$<CONFIG:Release>:-O2>)
target_link_libraries(furlong_cli PRIVATE furlong::node CLI11::CLI11 nlohmann_json::nlohmann_json)
