furlong_add_test(c_api furlong::c furlong::publisher)
