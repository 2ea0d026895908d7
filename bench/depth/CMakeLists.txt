add_executable(book_cost book_cost.cpp)
target_link_libraries(book_cost PRIVATE furlong::feed furlong::client furlong::c)
