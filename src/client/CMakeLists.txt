furlong_add_component(client furlong::segment)
