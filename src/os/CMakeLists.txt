furlong_add_component(os furlong::core)
