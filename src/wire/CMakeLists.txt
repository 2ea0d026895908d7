find_path(XXHASH_INCLUDE_DIRECTORY xxhash.h REQUIRED)
find_library(XXHASH_LIBRARY xxhash REQUIRED)
furlong_add_component(wire furlong::segment)
target_include_directories(furlong_wire SYSTEM PRIVATE ${XXHASH_INCLUDE_DIRECTORY})
target_link_libraries(furlong_wire PRIVATE ${XXHASH_LIBRARY})

include(CheckLibraryExists)
check_library_exists(${XXHASH_LIBRARY} XXH3_64bits_dispatch "" FURLONG_HAS_XXHASH_DISPATCH)
if(FURLONG_HAS_XXHASH_DISPATCH AND EXISTS ${XXHASH_INCLUDE_DIRECTORY}/xxh_x86dispatch.h)
  target_compile_definitions(furlong_wire PRIVATE FURLONG_HAS_XXHASH_DISPATCH)
endif()

# get_row_codecs() selects among these at run time.
if(CMAKE_SYSTEM_PROCESSOR MATCHES "x86_64|AMD64")
  set_source_files_properties(packed/row_codec_avx2.cpp PROPERTIES COMPILE_OPTIONS -mavx2)
  set_source_files_properties(packed/row_codec_avx512.cpp PROPERTIES COMPILE_OPTIONS "-mavx512dq;-mavx512vl")
endif()

find_package(OpenSSL 3 REQUIRED COMPONENTS Crypto)
target_link_libraries(furlong_wire PRIVATE OpenSSL::Crypto)
