find_package(GTest REQUIRED)
include(GoogleTest)

file(GLOB test_lists CONFIGURE_DEPENDS */CMakeLists.txt)
foreach(test_list IN LISTS test_lists)
  get_filename_component(test_directory ${test_list} DIRECTORY)
  add_subdirectory(${test_directory})
endforeach()
