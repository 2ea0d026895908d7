find_package(OpenSSL REQUIRED COMPONENTS Crypto)
furlong_add_test(wire furlong::feed OpenSSL::Crypto DETERMINISTIC)
