furlong_add_test(wire furlong::feed DETERMINISTIC)
