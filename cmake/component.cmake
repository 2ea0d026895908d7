# Compiler settings and the functions that declare a component or a test program.

if(PROJECT_IS_TOP_LEVEL)
  if(NOT CMAKE_BUILD_TYPE)
    set(CMAKE_BUILD_TYPE Release CACHE STRING "" FORCE)
  endif()
  set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
  set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
endif()
set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)

# GCC 12 reports -Wrestrict falsely for std::string concatenation (GCC bug 105329).
add_compile_options(-Wall -Wextra -Wshadow -Wno-missing-field-initializers -fno-semantic-interposition
                    $<$<CXX_COMPILER_ID:GNU>:-Wno-restrict>)
# Clang reports a deprecated function inside libstdc++ 12's std::stable_sort, and legal brace elision.
add_compile_options("$<$<CXX_COMPILER_ID:Clang>:-Wno-deprecated-declarations;-Wno-missing-braces>")
if(FURLONG_SANITIZERS)
  add_compile_options(-fsanitize=${FURLONG_SANITIZERS} -fno-sanitize-recover=all -fno-omit-frame-pointer)
  # Sanitizers make GCC report -Wmaybe-uninitialized falsely in libstdc++; the release build keeps the warning.
  add_compile_options($<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized>)
  add_link_options(-fsanitize=${FURLONG_SANITIZERS})
endif()

# Declares the static library furlong_<name> (alias furlong::<name>) from the .cpp files under the current directory.
# Further arguments are its dependencies.
function(furlong_add_component name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  add_library(furlong_${name} STATIC ${sources})
  add_library(furlong::${name} ALIAS furlong_${name})
  set_target_properties(furlong_${name} PROPERTIES EXPORT_NAME ${name})
  target_compile_features(furlong_${name} PUBLIC cxx_std_20)
  target_include_directories(furlong_${name} PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
                                                    $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>)
  target_link_libraries(furlong_${name} PUBLIC ${ARGN})
endfunction()

# Declares the GoogleTest program <name>_test from the current directory's *_test.cpp files.
# Further arguments are its dependencies, then optionally PROPERTIES and CTest properties for each test.
# CTest reserves four cores for a test, which may have threads and deadlines. DETERMINISTIC says that it has neither,
# and gives every test of the directory the label "deterministic": those run beside builds. DETERMINISTIC_TESTS says
# so for the tests that match one of the following GoogleTest patterns.
# Does nothing unless FURLONG_BUILD_TESTS is set.
function(furlong_add_test name)
  if(NOT FURLONG_BUILD_TESTS)
    return()
  endif()
  cmake_parse_arguments(test DETERMINISTIC "" "DETERMINISTIC_TESTS;PROPERTIES" ${ARGN})
  if(test_DETERMINISTIC)
    set_property(DIRECTORY APPEND PROPERTY LABELS deterministic)
  else()
    list(APPEND test_PROPERTIES PROCESSORS 4)
  endif()
  file(GLOB sources CONFIGURE_DEPENDS *_test.cpp)
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE ${test_UNPARSED_ARGUMENTS} GTest::gmock GTest::gtest_main)
  set(options TEST_PREFIX ${name}. DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 NO_PRETTY_VALUES)
  if(test_DETERMINISTIC_TESTS)
    list(JOIN test_DETERMINISTIC_TESTS : filter)
    gtest_discover_tests(${name}_test ${options} TEST_FILTER ${filter} PROPERTIES LABELS deterministic)
    list(APPEND options TEST_FILTER -${filter})
  endif()
  gtest_discover_tests(${name}_test ${options} PROPERTIES ${test_PROPERTIES})
endfunction()
