find_package(CLI11 REQUIRED)

add_executable(furlong_impairment main.cpp)
target_link_libraries(furlong_impairment PRIVATE furlong::core CLI11::CLI11)

furlong_add_test(impairment)
