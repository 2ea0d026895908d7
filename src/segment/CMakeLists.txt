furlong_add_component(segment furlong::metrics)
