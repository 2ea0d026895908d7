furlong_add_test(node furlong::node)
