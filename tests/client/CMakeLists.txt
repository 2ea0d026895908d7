furlong_add_test(client furlong::client)
