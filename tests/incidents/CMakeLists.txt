add_executable(incident_reader reader.cpp)
target_link_libraries(incident_reader PRIVATE furlong::client)
