find_path(XXHASH_INCLUDE_DIRECTORY xxhash.h REQUIRED)
furlong_add_component(protocol furlong::segment)
target_include_directories(furlong_protocol SYSTEM PRIVATE ${XXHASH_INCLUDE_DIRECTORY})
