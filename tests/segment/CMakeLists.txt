furlong_add_test(segment furlong::client)
