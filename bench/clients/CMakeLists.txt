add_executable(clients_writer writer.cpp)
target_link_libraries(clients_writer PRIVATE furlong::publisher)

add_executable(clients_c_reader reader.c)
target_link_libraries(clients_c_reader PRIVATE furlong::c)
