furlong_add_test(protocol furlong::protocol)
