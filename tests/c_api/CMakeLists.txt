furlong_add_test(c_api furlong::c furlong::client furlong::publisher)
