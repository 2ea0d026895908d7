furlong_add_test(clock furlong::client)
