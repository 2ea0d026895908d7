# Builds the package into <build>/python/furlong for the tests and benchmarks. pip uses ../setup.py instead.
# The sanitizer runtime cannot be loaded into an uninstrumented interpreter.
if(FURLONG_SANITIZERS)
  return()
endif()

set(Python_EXECUTABLE /usr/bin/python3 CACHE FILEPATH "The interpreter for which the furlong package is built")
find_package(Python REQUIRED COMPONENTS Interpreter Development.Module)
find_package(pybind11 CONFIG REQUIRED)

set(package_directory ${CMAKE_CURRENT_BINARY_DIR}/furlong)
file(GLOB sources CONFIGURE_DEPENDS native/*.cpp)
Python_add_library(furlong_python MODULE WITH_SOABI ${sources})
set_target_properties(furlong_python PROPERTIES OUTPUT_NAME _native LIBRARY_OUTPUT_DIRECTORY ${package_directory}
                      CXX_VISIBILITY_PRESET hidden)
target_link_libraries(furlong_python PRIVATE furlong::backtest pybind11::headers)
target_compile_definitions(furlong_python PRIVATE FURLONG_HAS_BACKTEST)

file(GLOB package_files CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/furlong furlong/*.py*  furlong/py.typed)
foreach(package_file IN LISTS package_files)
  configure_file(furlong/${package_file} ${package_directory}/${package_file} COPYONLY)
endforeach()
